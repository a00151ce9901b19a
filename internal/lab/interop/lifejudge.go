package interop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// This file has what the chain says of a pool's life.

// turnout has, for each epoch that is over, the imported keys that have a vote in the chain.
type turnout struct {
	mu     sync.Mutex
	epochs [][]index
}

// watch notes each epoch's votes, until ctx ends.
func (t *turnout) watch(ctx context.Context, net *network) error {
	go net.reportStalls(ctx)
	for epoch := duty.Epoch(0); ; epoch++ {
		if err := net.reach(ctx, firstSlot(epoch+1)+graceSlots); err != nil {
			return err
		}
		voters, err := net.judge.voters(ctx, epoch, firstImported, lifeValidators)
		if err != nil {
			return err
		}
		_, finalised, err := net.judge.progress(ctx)
		if err != nil {
			return err
		}
		net.site.say("epoch %2d has votes of %d; epoch %d is final", epoch, voters, finalised)
		t.mu.Lock()
		t.epochs = append(t.epochs, voters)
		t.mu.Unlock()
	}
}

func (t *turnout) sofar() [][]index {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.epochs)
}

// voters returns the validators from first up to end that have a vote of a recent epoch in the chain.
func (n node) voters(ctx context.Context, epoch duty.Epoch, first, end index) (voters []index, _ error) {
	var asked []string
	for i := first; i < end; i++ {
		asked = append(asked, strconv.Itoa(int(i)))
	}
	body, err := json.Marshal(asked)
	if err != nil {
		return nil, err
	}
	var answers []struct {
		Index index
		Live  bool `json:"is_live"`
	}
	err = n.ask(ctx, http.MethodPost, fmt.Sprint("/eth/v1/validator/liveness/", epoch), body, &answers)
	for _, a := range answers {
		if a.Live {
			voters = append(voters, a.Index)
		}
	}
	return voters, err
}

// awaitVotes returns the first epoch, from a given one on, in which it sees a vote of each imported key from first on.
func (l *life) awaitVotes(ctx context.Context, from duty.Epoch, first index) (epoch duty.Epoch, _ error) {
	err := await(ctx, l.deadline(), "the pool's votes", func() error {
		epoch = max(from, duty.Epoch((l.now()-graceSlots)/slotsPerEpoch))
		voters, err := l.judge.voters(ctx, epoch, first, lifeValidators)
		if err == nil && len(voters) < int(lifeValidators-first) {
			err = fmt.Errorf("only %d have voted in epoch %d", voters, epoch)
		}
		return err
	})
	return epoch, err
}

// countOldDuties adds a former member's attestations and proposals since its start.
// No other duty can slash, so a member that is not past the start check still signs those.
func (l *life) countOldDuties(ctx context.Context, member int) error {
	client, err := monitor.Find(l.site.path(operatorDir(member), operator.StatusFile))
	if err != nil {
		return err
	}
	for key := firstImported; key < lifeValidators; key++ {
		duties, err := client.Duties(ctx, "", strconv.Itoa(int(key)))
		if err != nil {
			return err
		}
		for _, d := range duties {
			if d.Kind == duty.KindAttestation.String() || d.Kind == duty.KindProposal.String() {
				l.oldDuties++
			}
			if d.Outcome != tracker.Missed {
				l.oldSigned++
			}
		}
	}
	return nil
}

// measure runs one of the pool's commands, and notes its time, and its gas as the judge's geth has it.
func (l *life) measure(ctx context.Context, args ...string) (said string, _ error) {
	name, began := strings.Join(args[:2], " "), time.Now()
	l.site.say("epoch %2d: %s", l.epoch(), name)
	ctx, cancel := context.WithDeadline(ctx, l.deadline())
	defer cancel()
	var first, last execution.Quantity
	if err := l.judge.call(ctx, &first, "eth_blockNumber"); err != nil {
		return "", err
	}
	said, err := l.site.output(ctx, poolDir, l.program, onFolder(poolDir, args...)...)
	took := time.Since(began)
	if err := errors.Join(err, l.judge.call(ctx, &last, "eth_blockNumber")); err != nil {
		return "", err
	}
	var gas []uint64
	reverted := 0
	for number := first + 1; number <= last; number++ {
		var receipts []struct {
			From            string
			GasUsed, Status execution.Quantity
		}
		if err := l.judge.call(ctx, &receipts, "eth_getBlockReceipts", number); err != nil {
			return "", err
		}
		for _, r := range receipts {
			if strings.EqualFold(r.From, l.account) {
				gas, reverted = append(gas, uint64(r.GasUsed)), reverted+1-int(r.Status)
			}
		}
	}
	cost := find(name, len(gas) > 0 && reverted == 0, "%v, or %.1f epochs; its transactions took %d gas, and %d failed",
		took.Round(time.Second), float64(took)/float64(slotsPerEpoch*l.slot), gas, reverted)
	l.site.say("epoch %2d: %s took %s", l.epoch(), name, cost.text)
	l.costs = append(l.costs, cost)
	return said, nil
}

func (l *life) judgeLife(ctx context.Context) ([]finding, error) {
	if err := l.reach(ctx, firstSlot(l.epoch())+2*graceSlots); err != nil {
		return nil, err
	}
	var e evidence
	if err := e.gatherSlashings(ctx, l.judge); err != nil {
		return nil, err
	}
	return slices.Concat(l.costs, l.judgeVotes(l.votes.sofar()), []finding{
		find("deposits", len(e.validators) == lifeValidators+createdKeys,
			"the chain has taken %d of the %d keys that the members made", len(e.validators)-lifeValidators, createdKeys),
		e.slashed(),
		outcome("pool's status", l.command(ctx, poolDir, "pool", "status"), "it succeeds"),
	}), nil
}

// judgeVotes wants a vote of each key in every epoch in which a committee has it and runs, and none of an ended generation.
func (l *life) judgeVotes(epochs [][]index) []finding {
	var due score
	var byOld, afterStop int
	for epoch := l.firstEpoch; int(epoch) < len(epochs); epoch++ {
		for key := firstImported; key < lifeValidators; key++ {
			voted := slices.Contains(epochs[epoch], key)
			isOld, isStopped := epoch == l.oldEpoch, key == stoppedKey && epoch >= l.stopEpoch
			switch {
			case voted && isOld:
				byOld++
			case voted && isStopped:
				afterStop++
			case !isOld && !isStopped && !l.restarts[epoch]:
				due.add(firstSlot(epoch), voted)
			}
		}
	}
	last := duty.Epoch(len(epochs) - 1)
	return []finding{
		find("attestations", due.reaches(promised), "%v of the epochs %d to %d are in blocks, but for restarts of all members",
			due, l.firstEpoch, last),
		find("old disks", byOld == 0 && l.oldSigned == 0 && l.oldDuties >= len(formerMembers)*int(lifeValidators-firstImported) && l.oldEpoch <= last,
			"the former members ran alone throughout epoch %d: they did %d duties, owed %d votes and blocks, and the chain has %d votes",
			l.oldEpoch, l.oldSigned, l.oldDuties, byOld),
		find("stop", afterStop == 0 && l.stopEpoch < last && !l.restarts[last],
			"the stopped key has %d votes in the epochs %d to %d, with every member back from before the stop", afterStop, l.stopEpoch, last),
	}
}
