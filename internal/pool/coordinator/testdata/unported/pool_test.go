package coordinator_test

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestALifeFromPlanToExit(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		ctx := w.Context()
		w.ok(w.pool.Plan([][]id{four, seven}, coordinator.ValidatorOptions{Compounding: true, Gwei: 64e9}))
		w.refused("not made yet", w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
		w.done(w.pool.Create(ctx))
		if again := w.done(w.pool.Create(ctx)); again.Done != 0 || again.Deposits != "" {
			w.Fatalf("a second create did %+v", again)
		}
		d := w.deposits()
		if len(d) != 2 || d[0].Gwei != 64e9 || d[0].Credentials[0] != 2 ||
			d[0].Credentials.Address() != w.pool.Definition().Withdrawal {
			w.Fatalf("deposits: %+v", d)
		}
		first := w.pool.Validators()

		changes := []struct {
			do      func() (*coordinator.Outcome, error)
			members []int
		}{
			{func() (*coordinator.Outcome, error) { return w.pool.Replace(ctx, 2, 8) }, []int{4, 7}},
			{func() (*coordinator.Outcome, error) { return w.pool.Resize(ctx, nil, 7) }, []int{7, 7}},
			{func() (*coordinator.Outcome, error) { return w.pool.Refresh(ctx, nil) }, []int{7, 7}},
			{func() (*coordinator.Outcome, error) { return w.pool.Resize(ctx, nil, 4) }, []int{4, 4}},
		}
		for step, change := range changes {
			if o := w.done(change.do()); o.Epoch != w.epoch()+1 {
				w.Fatalf("step %d hands over in epoch %d", step, o.Epoch)
			}
			height := w.pool.State().Height
			if again := w.done(change.do()); again.Done != 0 || w.pool.State().Height != height {
				w.Fatalf("step %d was done twice", step)
			}
			for i, c := range w.clusterFile().Validators {
				if c.PublicKey != first[i].PublicKey || len(w.signers(c)) != change.members[i] || c.Members.Has(2) {
					w.Fatalf("step %d left validator %d with %v of %v", step, i, w.signers(c), c.Members.IDs())
				}
			}
			w.pass(1)
		}
		w.allCanExit(2)
		if len(w.deposits()) != 2 {
			w.Errorf("%d deposits", len(w.deposits()))
		}
	})
}

func TestAnAbsentMemberFailsOnlyItsOwnCommittees(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.nodes[5].kill()
		w.plan(four, []id{2, 3, 4, 5})
		o := must(w.pool.Create(w.Context()))
		if o.Done != 1 || o.Err() == nil || !slices.Equal(blamed(o), []id{5}) || len(w.deposits()) != 1 {
			w.Fatalf("%d done, %d deposits\n%v", o.Done, len(w.deposits()), o)
		}
		w.nodes[5].start()
		if again := w.done(w.pool.Create(w.Context())); again.Deposits == o.Deposits || len(w.deposits()) != 2 {
			w.Fatalf("the second deposit is in %q, of %d in all", again.Deposits, len(w.deposits()))
		}
	})
}

func TestARestoredOperatorLearnsFromAnyPeer(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		first := w.create(four)[0]
		w.nodes[4].kill()
		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.pass(1)
		w.done(w.refresh(), nil)
		w.pass(1)
		w.eraseOldShares()
		if s := w.status().Validators[0]; !slices.Equal(s.Unerased, []id{4}) || s.Signing != 4 {
			w.Fatalf("%+v", s)
		}

		// One of those that it has sat with is left, and its vault has changed several times since.
		w.nodes[1].kill()
		w.nodes[2].kill()
		w.nodes[4].start()
		w.pass(1)
		if _, stops := w.nodes[4].limit(first); !stops {
			w.Fatal("operator 4 has not stopped")
		}
		w.nodes[1].start()
		w.nodes[2].start()
		w.eraseOldShares()
		if s := w.status().Validators[0]; s.Unerased != nil || len(w.nodes[4].shares(first.PublicKey)) > 0 {
			w.Fatalf("%+v", s)
		}
		w.nodes[4].kill()
		if s := w.status().Validators[0]; s.Unerased != nil {
			w.Errorf("an operator that has confirmed its erasure and left is still listed: %+v", s)
		}
	})
}

func TestBadInputLosesNothing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		w.create(four)
		store := w.store()
		dir := w.path("pool")
		_, locked := coordinator.Open(dir, password)
		_, twice := coordinator.Init(dir, coordinator.InitOptions{})
		_, unknown := w.pool.Refresh(ctx, []tbls.PublicKey{{1}})
		_, size := w.pool.Resize(ctx, nil, 5)
		_, noSpare := w.pool.Replace(ctx, 4)
		altered := w.nodes[1].record
		altered.Capacity++
		badGraffiti := coordinator.ValidatorOptions{OwnPolicy: manifest.OwnPolicy{Graffiti: "caf\xe9"}}
		for want, err := range map[string]error{
			"another process":        errors.Join(locked, twice),
			"no validator of this":   unknown,
			"size of a committee":    size,
			"Admit another operator": noSpare,
			"not as its operator":    w.pool.Add(ctx, altered),
			"admitted operator 9":    w.pool.Plan([][]id{{1, 2, 3, 9}}, coordinator.ValidatorOptions{}),
			"from 1 to 32 ETH, not":  w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{Gwei: 33e9}),
			"graffiti is UTF-8":      w.pool.Plan([][]id{four}, badGraffiti),
		} {
			w.refused(want, err)
		}
		w.initPool("other", w.records(four...))
		w.ok(w.pool.UnlockGuardian(w.path("other.guardian"), password))
		_, err := w.pool.Refresh(ctx, nil)
		w.refused("another pool's guardian", err)
		if !bytes.Equal(store, w.store()) {
			w.Error("the store has changed")
		}
	})
}

func TestAStoreThatCannotBeUsedIsLeftAsItIs(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.initPool("other", w.records(four...))
		w.ok(w.open("other").Close())
		ours := w.store()
		w.ok(w.pool.Close())
		for want, store := range map[string][]byte{
			"belongs to another pool": must(os.ReadFile(w.path("other", coordinator.StoreFile))),
			"not a database":          bytes.Repeat([]byte("noise"), 1000),
			"malformed":               ours[:len(ours)/2],
		} {
			w.ok(os.WriteFile(w.path("pool", coordinator.StoreFile), store, 0o600))
			_, err := coordinator.Open(w.path("pool"), password)
			w.refused(want, err)
			w.refused("move it away", err)
			if !bytes.Equal(store, w.store()) {
				w.Error("the store has changed")
			}
		}
	})
}

func TestAnEditedPlanIsRefused(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.plan(four)
		edited := bytes.ReplaceAll(w.store(), codec.Marshal(four), codec.Marshal([]id{5, 6, 7, 8}))
		w.reopen(edited)
		_, err := w.pool.Create(w.Context())
		w.refused("was edited", err)
		must(w.pool.Discard(w.Context()))
		w.create(four)
	})
}

func TestAFolderFromBeforeTheLogIsRefused(t *testing.T) {
	for _, old := range []string{"charter.json", "book.json", "registry.json"} {
		dir := t.TempDir()
		w := &world{T: t}
		w.ok(os.WriteFile(filepath.Join(dir, old), []byte("{}"), 0o600))
		_, err := coordinator.Open(dir, password)
		w.refused(old+" is from an older build", err)
		_, err = coordinator.Init(dir, coordinator.InitOptions{})
		w.refused(old+" is from an older build", err)
		if files := must(os.ReadDir(dir)); len(files) != 1 {
			t.Errorf("the folder now has %v", files)
		}
	}
}

func TestTheLargestHonestMessagesFit(t *testing.T) {
	inWorld(t, 13, func(w *world) {
		w.ok(w.pool.Plan([][]id{w.everyone()}, coordinator.ValidatorOptions{Compounding: true, Gwei: 2048e9}))
		w.done(w.pool.Create(w.Context()))
		w.done(w.refresh(), nil)
		c := *w.pool.Validators()[0]
		for i := range c.Members {
			c.Members[i].ID = math.MaxUint32
			c.Former[i].ID = math.MaxUint32
		}
		for i := range c.Handovers {
			c.Handovers[i].From = math.MaxUint32
		}
		// A Byzantine member may pad a certificate with as many unknown fields as a reader takes.
		padding := slices.Concat(codec.Marshal(codec.FirstOptional), codec.Marshal(make([]byte, codec.MaxUnknown-5)))
		c.Unknown = codec.Unknown(padding)
		c.LowWatermark = duty.Watermark{Source: 9999999, Target: 9999999, Slot: 999999999}
		for name, message := range map[string]any{
			"shown": keyapi.Result[keyapi.Shown]{Answer: keyapi.Shown{Certificate: &c}},
			"opening": keyapi.Opening{Session: dkg.Session{ValidatorParameters: c.ValidatorParameters,
				Members: c.Members, Previous: &c}},
			"handover": keyapi.HandoverRequest{
				Sharing: c.Sharing, Receipts: c.Receipts, Proofs: make([]tbls.Signature, 13), Previous: &c,
			},
			"exits": poollog.Mandate{
				Order:      poollog.Order{Exit: make([]tbls.PublicKey, poollog.MaxItems)},
				Signatures: make([]poollog.GuardianSignature, manifest.MaxGuardianKeys),
			},
		} {
			if size := len(codec.Marshal(message)); size > 16<<10 {
				w.Errorf("%s takes %d bytes", name, size)
			}
		}
	})
}
