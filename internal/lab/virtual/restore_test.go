package virtual_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// takeImages copies the whole folders of some operators. The result puts them back, while those operators are off.
func takeImages(n *virtual.Network, ids ...uint32) (restore func()) {
	synctest.Wait() // so that no file is being replaced
	var backups []virtual.Backup
	var logs []string
	for i, o := range n.Operators(ids...) {
		backups, logs = append(backups, o.BackUp()), append(logs, n.T.TempDir())
		copyOver(n, logs[i], filepath.Join(o.Dir, operator.PoolsDir))
	}
	return func() {
		for i, o := range n.Operators(ids...) {
			o.RestoreAll(backups[i])
			copyOver(n, filepath.Join(o.Dir, operator.PoolsDir), logs[i])
		}
	}
}

// copyOver makes one folder a copy of another.
func copyOver(n *virtual.Network, to, from string) {
	if err := errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from))); err != nil {
		n.T.Fatal(err)
	}
}

// restoration says who comes back from before a switch, and what their execution nodes then show.
type restoration struct {
	missed   []uint32 // are down during the switch, and start with the restored ones
	restored []uint32
	oldLogs  bool // their images have the pool's log too
	inTurn   bool // each restarts again, at another moment of a slot
	// node returns an operator's node from the restoration on, given the last slot before the switch.
	node func(id uint32, before duty.Slot) ledger.Fault
}

var restorations = map[string]restoration{
	"two with their vaults": {missed: []uint32{4}, restored: []uint32{1, 2}},
	"two whole":             {missed: []uint32{4}, restored: []uint32{1, 2}, oldLogs: true},
	"all":                   {restored: firstFour, oldLogs: true},
	"all, in turn":          {restored: firstFour, oldLogs: true, inTurn: true},
	"all, with their nodes": {restored: firstFour, oldLogs: true, node: func(_ uint32, before duty.Slot) ledger.Fault {
		return ledger.Fault{StuckAt: before}
	}},
	"all, on a dead fork": {restored: firstFour, oldLogs: true, node: func(_ uint32, before duty.Slot) ledger.Fault {
		return ledger.Fault{ForkAfter: before, Sparse: true}
	}},
	"all, two on a lying node": {restored: firstFour, oldLogs: true, node: func(id uint32, before duty.Slot) ledger.Fault {
		if id > 2 {
			return ledger.Fault{}
		}
		return ledger.Fault{ForkAfter: before, Finalizes: true}
	}},
}

// around takes the images, runs a command, and then restores. All other operators are off from then on, so that only
// the chain can tell the restored ones.
func (r restoration) around(n *virtual.Network, command virtual.Command) {
	before, _ := n.Chain.SlotAt(time.Now())
	restore := takeImages(n, r.restored...)
	var backups []virtual.Backup
	for _, o := range n.Operators(r.restored...) {
		backups = append(backups, o.BackUp())
	}
	for _, id := range r.missed {
		n.Operator(id).Kill()
	}
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		var options coordinator.Options
		for _, id := range r.missed {
			options.Without = append(options.Without, cluster.OperatorID(id))
		}
		return command(ctx, p.With(options))
	})
	runEpochs(n, 2)
	for _, o := range n.Operators() {
		if o.Running() {
			o.Kill()
		}
	}
	for i, o := range n.Operators(r.restored...) {
		o.RestoreAll(backups[i])
		if r.node != nil {
			n.Ledger.SetFault(o.ID, r.node(o.ID, before))
		}
	}
	if r.oldLogs {
		restore()
	}
	startAll(n, slices.Concat(r.restored, r.missed)...)
	if r.inTurn {
		for _, id := range r.restored {
			n.RunFor(n.Chain.SlotLength * 6 / 5)
			restartAll(n, id)
		}
	}
}

func importAtFirstFour(secret *tbls.SecretKey, history duty.Watermark) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		members := planner.ValidatorOptions{Committee: []cluster.OperatorID{1, 2, 3, 4}}
		return p.Import(ctx, []coordinator.WholeKey{{Secret: secret, History: history}}, 4, 0, members)
	}
}

// Nobody is Byzantine. No generation that a switch has ended may vote again.
func TestRestore(t *testing.T) {
	t.Parallel()
	const created, imported = 0, 1
	switches := map[string]func(*virtual.Network, restoration){
		"a move": func(n *virtual.Network, r restoration) {
			n.RunTo(4.7)
			r.around(n, moveTo(n, 5, 6, 7, 8))
			restored := n.Epoch()
			runEpochs(n, 4)
			expectVotes(n, false, restored+1, n.Epoch(), created)
			startAll(n, 5, 6, 7, 8)
			runEpochs(n, 3)
			expectVotes(n, true, n.Epoch()-1, n.Epoch(), created)
		},
		"a stop": func(n *virtual.Network, r restoration) {
			secret := importAndVote(n)
			var history duty.Watermark
			r.around(n, func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				histories, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secret})
				history = histories[secret.PublicKey()]
				return outcome, err
			})
			runEpochs(n, 4)
			expectVotes(n, false, history.Target, n.Epoch(), imported)
		},
		"a second import": func(n *virtual.Network, r restoration) {
			n.RunTo(0.7)
			secret, first := keyOnTheChain(n), n.Epoch()
			n.Pool.Do(importAtFirstFour(secret, duty.Watermark{}))
			r.around(n, importAtFirstFour(secret, duty.Watermark{Source: first - 2, Target: first + 22}))
			runEpochs(n, 8)
			for _, id := range r.restored { // a node that catches up must end no check that ran out meanwhile
				n.Ledger.SetFault(id, ledger.Fault{})
			}
			runEpochs(n, 3)
			expectVotes(n, false, first, n.Epoch(), imported)
		},
	}
	for what, test := range switches {
		for who, r := range restorations {
			t.Run(what+"/"+who, func(t *testing.T) {
				t.Parallel()
				options := virtual.Options{
					Scenario:  "{operators: 8, validators: 1, slots_per_epoch: 4, slots: 92, proposal_share: 0.5}",
					Committee: firstFour, Allow: mayMissDuties,
				}
				virtual.Run(t, options, func(n *virtual.Network) { test(n, r) })
			})
		}
	}
}

// importAndVote imports a key as validator 1, and returns once that has voted.
func importAndVote(n *virtual.Network) *tbls.SecretKey {
	n.RunTo(0.7)
	secret := keyOnTheChain(n)
	n.Pool.Do(importAtFirstFour(secret, duty.Watermark{}))
	runEpochs(n, 5)
	expectVotes(n, true, n.Epoch()-1, n.Epoch(), 1)
	return secret
}

var oldDiskSeeds = flag.Int("old-disks", 2, "how many histories TestDrawnOldDisksSignBesideNobody draws")

// Every operator goes back to any earlier vault, store and log, each from its own time, and so may its execution node.
// Meanwhile the pool moves and refreshes, and is killed halfway, and the chain has reorgs. The audit judges.
func TestDrawnOldDisksSignBesideNobody(t *testing.T) {
	for seed := range *oldDiskSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{
				Scenario:  "{operators: 8, validators: 2, slots_per_epoch: 4, slots: 240, proposal_share: 0.5}",
				Committee: firstFour, Allow: mayMissDuties,
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				d := oldDisks{n: n, Rand: rand.New(rand.NewPCG(uint64(seed), 1)), committees: [][]uint32{firstFour}}
				for n.RunTo(0.5); n.Now() < 190; {
					d.takeImages()
					d.command()
					n.RunTo(n.Now() + 6*d.Float64())
					d.fault()
					n.RunTo(n.Now() + 12*d.Float64())
				}
			})
		})
	}
}

type oldDisks struct {
	*rand.Rand
	n          *virtual.Network
	images     []diskImages
	committees [][]uint32 // all that were ever ordered
}

// diskImages is every operator's folder at one moment.
type diskImages struct {
	slot    duty.Slot
	backups map[uint32]virtual.Backup
	pools   map[uint32]string // a copy of that folder
}

func (d *oldDisks) takeImages() {
	synctest.Wait() // so that no file is being replaced
	images := diskImages{backups: map[uint32]virtual.Backup{}, pools: map[uint32]string{}}
	images.slot, _ = d.n.Chain.SlotAt(time.Now())
	for _, o := range d.n.Operators() {
		images.backups[o.ID], images.pools[o.ID] = o.BackUp(), d.n.T.TempDir()
		copyOver(d.n, images.pools[o.ID], filepath.Join(o.Dir, operator.PoolsDir))
	}
	d.images = append(d.images, images)
}

// command may fail, and that is no matter.
func (d *oldDisks) command() {
	for _, o := range d.n.Operators() {
		d.n.Ledger.SetFault(o.ID, ledger.Fault{})
		if !o.Running() && d.IntN(8) > 0 {
			o.Start()
		}
	}
	d.n.RunTo(d.n.Now() + 1)
	what, command := "a refresh", virtual.Command(refreshAll)
	switch draw := d.IntN(12); {
	case draw < 7:
		var ids []uint32
		var members []cluster.OperatorID
		last := d.committees[len(d.committees)-1]
		spare := slices.DeleteFunc(d.Perm(9), func(id int) bool { return id == 0 || draw < 4 && slices.Contains(last, uint32(id)) })
		for _, id := range slices.Sorted(slices.Values(spare[:4])) {
			ids, members = append(ids, uint32(id)), append(members, cluster.OperatorID(id))
		}
		d.committees = append(d.committees, ids)
		what, command = fmt.Sprint("a move to ", ids), moveTo(d.n, members...)
	case draw < 9:
		what = "a resumption"
		command = func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Resume(ctx) }
	}
	slots := 24
	if d.IntN(3) == 0 {
		slots = 1 + d.IntN(slots)
	}
	depth, drops := 1+d.IntN(4), d.IntN(2) == 0
	reorg := time.AfterFunc(time.Duration(d.IntN(24))*d.n.Chain.SlotLength, func() { d.n.Ledger.Reorg(depth, drops) })
	defer reorg.Stop()
	outcome, err := d.n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		ctx, kill := context.WithTimeout(ctx, time.Duration(slots)*d.n.Chain.SlotLength)
		defer kill()
		return command(ctx, p)
	})
	if err == nil && outcome != nil {
		err = outcome.Err()
	}
	d.n.T.Logf("slot %.1f: %s, for %d slots at most: %.150v", d.n.Now(), what, slots, err)
}

// fault restarts most of one committee from old disks. The rest of it is off, and so are some others.
func (d *oldDisks) fault() {
	if d.IntN(3) == 0 {
		return
	}
	committee := d.committees[max(0, len(d.committees)-1-d.IntN(3))]
	var restored []*virtual.Operator
	for _, o := range d.n.Operators() {
		isMember := slices.Contains(committee, o.ID)
		if o.Running() && (isMember || d.IntN(10) == 0) {
			o.Kill()
		}
		if isMember && d.IntN(6) > 0 {
			restored = append(restored, o)
		}
	}
	common, nodesToo := d.IntN(len(d.images)), d.IntN(3) == 0
	for _, o := range restored {
		var times [3]int
		for i := range times {
			if times[i] = common; d.IntN(4) == 0 {
				times[i] = d.IntN(len(d.images))
			}
		}
		o.RestoreAll(d.images[times[0]].backups[o.ID])
		o.RestoreStore(d.images[times[1]].backups[o.ID])
		copyOver(d.n, filepath.Join(o.Dir, operator.PoolsDir), d.images[times[2]].pools[o.ID])
		if nodesToo {
			d.n.Ledger.SetFault(o.ID, ledger.Fault{StuckAt: d.images[times[2]].slot})
		}
		d.n.T.Logf("slot %.1f: operator %d starts with the vault, store and log of images %v", d.n.Now(), o.ID, times)
	}
	for _, o := range restored {
		o.Start()
	}
}
