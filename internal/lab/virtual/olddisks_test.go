//go:build unported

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

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

var oldDiskSeeds = flag.Int("old-disks", 2, "how many histories TestDrawnOldDisksSignBesideNobody draws")

// Operators 1 to 8 hold the seats, and go back to any earlier vault, store and log, each from its own time. Meanwhile
// the pool moves and refreshes, is cut off halfway, and takes over. The witnesses keep their disks. The audit judges.
func TestDrawnOldDisksSignBesideNobody(t *testing.T) {
	for seed := range *oldDiskSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{
				Scenario:  "{operators: 12, validators: 2, slots_per_epoch: 4, slots: 100, proposal_share: 0.5}",
				Committee: []uint32{1, 2, 3, 4},
				Allow:     mayMissDuties,
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					var records []manifest.OperatorRecord // the lab's pool has its genesis time from its witnesses
					for _, o := range n.Operators(9, 10, 11, 12) {
						records = append(records, must(manifest.LoadOperatorRecord(filepath.Join(o.Dir, operator.RecordFile))))
					}
					return nil, errors.Join(p.UpdateRecords(records...), p.SetWitnesses(ctx, []cluster.OperatorID{9, 10, 11, 12}))
				})
				d := oldDisks{n: n, Rand: rand.New(rand.NewPCG(uint64(seed), 1)), images: map[uint32][]diskImage{}}
				d.committees = [][]uint32{{1, 2, 3, 4}}
				for n.Now() < 76 {
					d.takeImages()
					d.command()
					n.RunTo(n.Now() + 6*d.Float64())
					d.fault()
					n.RunTo(n.Now() + 8*d.Float64())
				}
			})
		})
	}
}

type oldDisks struct {
	*rand.Rand
	n          *virtual.Network
	images     map[uint32][]diskImage
	committees [][]uint32 // all that were ever ordered
}

type diskImage struct {
	virtual.Backup
	pools string // a copy of that folder
}

func (d *oldDisks) takeImages() {
	synctest.Wait() // so that no file is being replaced
	for _, o := range d.n.Operators(1, 2, 3, 4, 5, 6, 7, 8) {
		image := diskImage{o.BackUp(), d.n.T.TempDir()}
		if err := os.CopyFS(image.pools, os.DirFS(filepath.Join(o.Dir, operator.PoolsDir))); err != nil {
			d.n.T.Fatal(err)
		}
		d.images[o.ID] = append(d.images[o.ID], image)
	}
}

// command may fail, and that is no matter.
func (d *oldDisks) command() {
	for _, o := range d.n.Operators() {
		if !o.Running() && d.IntN(4) > 0 {
			o.Start()
		}
	}
	var what string
	var command virtual.Command
	switch draw := d.IntN(12); {
	case draw < 6:
		var ids []uint32
		var members []cluster.OperatorID
		last := d.committees[len(d.committees)-1]
		spare := slices.DeleteFunc(d.Perm(9), func(id int) bool { return id == 0 || draw < 4 && slices.Contains(last, uint32(id)) })
		for _, id := range slices.Sorted(slices.Values(spare[:4])) {
			ids, members = append(ids, uint32(id)), append(members, cluster.OperatorID(id))
		}
		d.committees = append(d.committees, ids)
		what = fmt.Sprint("a move to ", ids)
		command = func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, d.n.Pool.Keys(), members)
		}
	case draw < 9:
		what, command = "a refresh", refreshAll
	case draw < 11:
		what = "a resumption"
		command = func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Resume(ctx) }
	default:
		what = "a takeover"
		command = func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			confirm := func([]poollog.Decided) error { return nil }
			options := coordinator.TakeoverOptions{Cost: vault.Light, Confirm: confirm, Witnesses: p.State().Witnesses.IDs()}
			_, err := p.TakeOver(ctx, options)
			return nil, err
		}
	}
	step, cutOff := []string{keyapi.Handover.Name, keyapi.Commit.Name}[d.IntN(2)], d.Uint32()&d.Uint32()
	outcome, err := d.n.Pool.Try(virtual.Before(step, func(id cluster.OperatorID) error {
		if cutOff>>id&1 == 1 {
			return errors.New("it is cut off")
		}
		return nil
	}, command))
	if err == nil && outcome != nil {
		err = outcome.Err()
	}
	d.n.T.Logf("slot %.1f: %s, with %08b cut off at %s: %.150v", d.n.Now(), what, cutOff>>1&255, step, err)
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
	common := d.IntN(len(d.images[1]))
	for _, o := range restored {
		var times [3]int
		for i := range times {
			if times[i] = common; d.IntN(4) == 0 {
				times[i] = d.IntN(len(d.images[1]))
			}
		}
		images, pools := d.images[o.ID], filepath.Join(o.Dir, operator.PoolsDir)
		o.RestoreAll(images[times[0]].Backup)
		o.RestoreStore(images[times[1]].Backup)
		if err := errors.Join(os.RemoveAll(pools), os.CopyFS(pools, os.DirFS(images[times[2]].pools))); err != nil {
			d.n.T.Fatal(err)
		}
		d.n.T.Logf("slot %.1f: operator %d starts with the vault, store and log of images %v", d.n.Now(), o.ID, times)
	}
	for _, o := range restored {
		o.Start()
	}
}
