package slashing_test

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// aheadRig has three validators, which have planned slot 53 with the source 4.
type aheadRig struct {
	*slashing.Guard
	t       *testing.T
	disk    *memdisk.Disk
	store   *slashing.Store
	seats   []*cluster.Validator
	syncs   int
	failing bool
}

func newAheadRig(t *testing.T) *aheadRig {
	r := &aheadRig{t: t, disk: memdisk.New()}
	r.store = openStore(t, r.disk)
	r.Guard = slashing.NewGuard(r.store, decimalChain)
	r.OpenFrom(0)
	r.SetView(tidewell, shared)
	for i := range byte(3) {
		v := &cluster.Validator{Pool: tidewell, Operators: members, PublicKey: tbls.PublicKey{i}}
		r.seats = append(r.seats, v)
		r.WritePlan(v, slashing.Plan{Slot: 53, Source: 4})
	}
	noError(t, r.Commit())
	r.disk.SetHook(func(op memdisk.Op) error {
		if op.Kind != memdisk.Sync {
			return nil
		}
		if r.syncs++; r.failing {
			return errors.New("input/output error")
		}
		return nil
	})
	return r
}

func (r *aheadRig) expect() bool { return r.Expect(53, append([]*cluster.Validator{}, r.seats...)) }

func (r *aheadRig) durable(v *cluster.Validator) duty.Watermark {
	watermarks, err := slashing.Read(r.disk.Durable())
	noError(r.t, err)
	return watermarks[v.PublicKey]
}

func TestASlotsVotesShareTheFirstFsyncWithTheirSource(t *testing.T) {
	r := newAheadRig(t)
	if worth := r.expect(); worth || r.Commit() != nil || r.durable(r.seats[0]) != (duty.Watermark{}) {
		t.Fatal("a source that only our node has named goes to the disk")
	}
	for _, v := range r.seats {
		noError(t, errors.Join(r.Record(v, 53, voteIn(53, 4)), r.Commit()))
		if got := r.durable(v); got != slashing.WatermarkAfter(voteIn(53, 4)) || r.syncs != 1 {
			t.Fatalf("the disk has %+v, after %d fsyncs", got, r.syncs)
		}
		if err := r.Record(v, 53, voteIn(53, 4)); !errors.Is(err, slashing.ErrConflict) {
			t.Fatalf("a second vote gives %v", err)
		}
	}
}

func TestAVoteWhoseRecordHasGoneAheadNeedsNoFsync(t *testing.T) {
	r := newAheadRig(t)
	earlier := &cluster.Validator{Pool: tidewell, Operators: members, PublicKey: tbls.PublicKey{9}}
	r.WritePlan(earlier, slashing.Plan{Slot: 52, Source: 4})
	noError(t, r.Record(earlier, 52, voteIn(52, 4)))
	if !r.expect() || r.Commit() != nil {
		t.Fatal("nothing goes ahead")
	}
	r.syncs = 0
	noError(t, errors.Join(r.Record(r.seats[0], 53, voteIn(53, 4)), r.Commit()))
	if r.syncs > 0 {
		t.Error("the vote has waited for an fsync")
	}
	// Until a validator has voted, its plan may still move.
	if r.Enter(5); !r.MovePlan(r.seats[1], 57) || r.Record(r.seats[1], 57, voteIn(57, 4)) != nil {
		t.Error("a record that was not used keeps this process from voting in a later slot")
	}
}

func TestEachCommittedVoteIsDurableWhateverHasGoneAhead(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		r := newAheadRig(t)
		var recorded []*cluster.Validator
		for range 12 {
			switch step := rapid.IntRange(-3, 2).Draw(random, "step"); {
			case step == -3:
				r.expect()
			case step < 0:
				if r.failing = step == -2; r.Commit() != nil {
					continue
				}
				for _, v := range recorded {
					if slashing.Admits(r.durable(v), voteIn(53, 4)) {
						random.Fatal("after a power cut, the store would allow a second vote")
					}
				}
			case r.Record(r.seats[step], 53, voteIn(53, 4)) == nil:
				recorded = append(recorded, r.seats[step])
			}
		}
	})
}

// Without finality, a later process could otherwise never vote with the chain's source again.
func TestASourceThatWentAheadOfNoVoteIsTakenBack(t *testing.T) {
	r := newAheadRig(t)
	r.expect()
	noError(t, errors.Join(r.Record(r.seats[0], 53, voteIn(53, 4)), r.Commit()))
	r.store.Tidy()
	for i, want := range []duty.Watermark{slashing.WatermarkAfter(voteIn(53, 4)), {}, {}} {
		if got := r.durable(r.seats[i]); got != want {
			t.Errorf("the disk has %+v for validator %d", got, i)
		}
	}
	r.syncs = 0
	if r.store.Tidy(); r.syncs > 0 {
		t.Error("the log is rewritten again")
	}
	noError(t, errors.Join(r.Record(r.seats[1], 53, voteIn(53, 4)), r.Commit()))
	if got := r.durable(r.seats[1]); got != slashing.WatermarkAfter(voteIn(53, 4)) {
		t.Errorf("after a late vote the disk has %+v", got)
	}
}
