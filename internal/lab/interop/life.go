package interop

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The run of a pool's life. Prysm's client keeps nearly all of the stake, so the chain finalises whatever befalls the pool.
const (
	lifeValidators = 64
	firstImported  = index(lifeValidators - 4)
	stoppedKey     = firstImported
	createdKeys    = 2

	replaced, newcomer = 3, 4 // operators
	firstCommittee     = "--committee=operator-1,operator-2,operator-3,operator-4"
	formerClient       = "former-client"

	// lifePatience is how many epochs a command, or a wait for votes, may take.
	lifePatience = 10
)

var (
	formerMembers  = []int{0, 1, 2, replaced}
	presentMembers = []int{0, 1, 2, newcomer}
)

// life is that run, and what it has seen so far.
type life struct {
	*operators
	former  *service // Prysm's client, while it has the keys that the pool imports
	account string   // pays for the pool's gas
	votes   turnout
	costs   []finding

	firstEpoch duty.Epoch          // in which every imported key voted from the pool
	oldEpoch   duty.Epoch          // throughout which only the former members ran, from their old disks
	oldDuties  int                 // their attestations and proposals
	oldSigned  int                 // those that they signed or submitted
	stopEpoch  duty.Epoch          // from which the pool signs nothing for the stopped key
	restarts   map[duty.Epoch]bool // in which every member started again, so that the keys sit them out
}

// runLife takes a pool from a chain with no contracts to the stop of an imported key. Each record is a real transaction.
//
// Two committees on one node would sign the same votes, which no slasher can tell from one committee's.
// So restored members run alone, and any vote of a generation that has ended fails the run.
func runLife(ctx context.Context, o Options, s *site) ([]finding, error) {
	l, err := startLife(ctx, o, s)
	if err != nil {
		return nil, err
	}
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go func() {
		if err := l.votes.watch(watching, l.network); watching.Err() == nil {
			s.fail(err)
		}
	}()
	for _, stage := range []func(context.Context) error{l.deploy, l.importAndCreate, l.replaceAndRestore, l.stopAndRestore} {
		if err := stage(ctx); err != nil {
			return nil, err
		}
	}
	return l.judgeLife(ctx)
}

func startLife(ctx context.Context, o Options, s *site) (*life, error) {
	net, err := startHome(ctx, s, o, lifeValidators)
	if err != nil {
		return nil, err
	}
	if err := net.startJudge(ctx); err != nil {
		return nil, err
	}
	l := &life{operators: &operators{network: net, program: o.Splitkey}, restarts: map[duty.Epoch]bool{}}
	if net.client, err = net.startClient(ctx, clientName, net.judge, 0, firstImported, otherFeeRecipient); err != nil {
		return nil, err
	}
	if l.former, err = net.startClient(ctx, formerClient, net.home, firstImported, lifeValidators, otherFeeRecipient); err != nil {
		return nil, err
	}
	flags := net.home.flags()
	return l, l.formPool(ctx, flags, [][]string{flags, flags, flags, flags, flags})
}

func (l *life) deploy(ctx context.Context) error {
	said, err := l.site.output(ctx, poolDir, l.program, onFolder(poolDir, "pool", "payer")...)
	if err != nil {
		return err
	}
	l.account = regexp.MustCompile(`0x[0-9a-fA-F]{40}`).FindString(said)
	if err := l.reach(ctx, 1); err != nil {
		return err
	}
	if err := payer.pay(ctx, l.network, l.account, 1, nil); err != nil {
		return fmt.Errorf("funding the pool's account: %w", err)
	}
	_, err = l.measure(ctx, "pool", "deploy")
	return err
}

// importAndCreate makes the new keys while the imported ones are under their doppelganger check.
func (l *life) importAndCreate(ctx context.Context) error {
	l.former.stop(syscall.SIGTERM)
	if err := l.prysmHistory(ctx, formerClient, "export", "--slashing-protection-export-dir=former-history"); err != nil {
		return err
	}
	args, err := l.importCommand(firstImported, lifeValidators, firstCommittee, "--history=former-history/slashing_protection.json")
	if err != nil {
		return err
	}
	if _, err := l.measure(ctx, withGuardian(args...)...); err != nil {
		return err
	}
	if err := l.command(ctx, poolDir, "pool", "plan", "--validators="+strconv.Itoa(createdKeys), firstCommittee); err != nil {
		return err
	}
	if _, err := l.measure(ctx, withGuardian("pool", "create")...); err != nil {
		return err
	}
	if err := sendDeposits(ctx, l.network, l.site.path(poolDir, "deposits", "1", "deposit_data.json")); err != nil {
		return err
	}
	l.firstEpoch, err = l.awaitVotes(ctx, 0, firstImported)
	return err
}

// replaceAndRestore ends with the present disks, whose votes show that no restart alone keeps a committee silent.
func (l *life) replaceAndRestore(ctx context.Context) error {
	old, err := l.copyDisks(formerMembers...)
	if err != nil {
		return err
	}
	l.running[replaced].stop(syscall.SIGKILL)
	said, err := l.measure(ctx, withGuardian("pool", "replace", operatorDir(replaced))...)
	if err != nil {
		return err
	}
	var from duty.Epoch
	if _, err := fmt.Sscanf(regexp.MustCompile(`sign from epoch \d+`).FindString(said), "sign from epoch %d", &from); err != nil {
		return fmt.Errorf("pool replace has named no first epoch: %w", err)
	}
	if _, err := l.awaitVotes(ctx, from, firstImported); err != nil {
		return err
	}
	l.killAll()
	present, err := l.copyDisks(presentMembers...)
	if err != nil {
		return err
	}
	if l.oldEpoch, err = l.restartFrom(ctx, old, "the former members, from before the replacement"); err != nil {
		return err
	}
	if err := l.reach(ctx, firstSlot(l.oldEpoch+1)+slotsPerEpoch/4); err != nil {
		return err
	}
	for _, i := range formerMembers {
		if err := l.countOldDuties(ctx, i); err != nil {
			return fmt.Errorf("%s: %w", operatorDir(i), err)
		}
	}
	next, err := l.restartFrom(ctx, present, "the present members, from their own disks")
	if err == nil {
		err = l.reach(ctx, firstSlot(next))
	}
	return err
}

// stopAndRestore restores the members while the command waits for its release of the claim to become final.
func (l *life) stopAndRestore(ctx context.Context) error {
	before, err := l.copyDisks(presentMembers...)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		_, err := l.measure(ctx, withGuardian("pool", "stop", fmt.Sprintf("keystores/%d.json", stoppedKey),
			"--keystore-password-file=password", "--export="+exportedHistory, "--yes")...)
		return err
	})
	group.Go(func() error {
		if err := l.awaitStop(ctx); err != nil {
			return err
		}
		next, err := l.restartFrom(ctx, before, "the members, from before the stop")
		if err == nil {
			err = l.reach(ctx, firstSlot(next+1))
		}
		return err
	})
	return group.Wait()
}

// awaitStop waits for the exported history, and then for the first epoch in which that lets another client vote.
func (l *life) awaitStop(ctx context.Context) error {
	if err := l.site.awaitExportedHistory(ctx, l.deadline()); err != nil {
		return err
	}
	exported, err := l.readHistory(ctx, exportedHistory)
	if err != nil {
		return err
	}
	key, err := genesisKey(stoppedKey)
	if err != nil {
		return err
	}
	l.stopEpoch = exported.watermarks[key.PublicKey()].Target
	return l.reach(ctx, firstSlot(l.stopEpoch))
}

// restartFrom kills every operator, and starts some from copies of their disks. It returns their first whole epoch.
func (l *life) restartFrom(ctx context.Context, copies disks, who string) (duty.Epoch, error) {
	l.site.say("epoch %2d: kill all operators, and start %s", l.epoch(), who)
	l.restarts[l.epoch()] = true
	l.killAll()
	if err := l.restoreDisks(copies); err != nil {
		return 0, err
	}
	var starting errgroup.Group
	for i := range copies {
		starting.Go(func() error { return l.launchAndAwait(ctx, i) })
	}
	err := starting.Wait()
	l.restarts[l.epoch()] = true
	return l.epoch() + 1, err
}

func (l *life) deadline() time.Time { return time.Now().Add(lifePatience * slotsPerEpoch * l.slot) }
