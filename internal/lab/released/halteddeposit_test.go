package released_test

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/requests"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// unfunded is a beacon node on whose chain no deposit was sent.
type unfunded struct{ coordinator.Beacon }

func (unfunded) Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	return map[tbls.PublicKey]beacon.ValidatorState{}, nil
}

func TestAHaltedKeyGetsNoDeposit(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, released.Commits[1], func(r *revival) {
		r.haltAndStop()
		defer r.startForAWhile(released.Operators...)()
		time.Sleep(2 * epoch)
		halted, sound := r.Seen.Validators[0].PublicKey, r.Seen.Validators[1].PublicKey
		expectHalt := func(what string, said any) {
			if !strings.Contains(fmt.Sprint(said), poolstate.ErrHalted.Error()) {
				r.Errorf("%s gives %v, want a refusal for the halt", what, said)
			}
		}
		_, _, err := r.pool.TopUp(r.ctx, []tbls.PublicKey{halted}, deposit.GweiPerEther)
		expectHalt("a top-up", err)

		certificates, err := r.pool.Validators()
		r.must(err)
		first, conns := &deposits.First{Certificate: certificates[0]}, r.pool.Caller().Connect(r.ctx, nil)
		deposits.SignFirst(conns, r.pool.Definition().Network, []*deposits.First{first})
		conns.Close()
		expectHalt("a request to the members", first.Faults)

		r.must(errors.Join(r.pool.Close(), os.RemoveAll(r.Path("pool", folder.DepositsDir)), os.Remove(r.Path("pool", "pool.db"))))
		r.pool, err = coordinator.Open(r.Path("pool"), released.Password)
		r.must(err)
		r.connect()
		r.pool.Beacon = unfunded{r.pool.Beacon}
		outcome, err := r.pool.Create(r.ctx)
		r.must(err)
		r.must(outcome.Err())
		written, err := os.ReadFile(outcome.Recovered[0])
		r.must(err)
		has := func(key tbls.PublicKey) bool { return strings.Contains(string(written), hex.EncodeToString(key[:])) }
		if has(halted) || !has(sound) {
			r.Errorf("the halted key has a deposit: %v; a sound one has: %v", has(halted), has(sound))
		}
	})
}

func TestNoCommandCountsOnAHaltedKey(t *testing.T) {
	t.Parallel()
	revive(t, released.Commits[1], func(r *revival) {
		r.haltAndStop()
		defer r.startForAWhile(released.Operators...)()
		time.Sleep(2 * epoch)
		halted, node := r.Seen.Validators[0].PublicKey, r.pool.Beacon.(*beacon.Client)
		roster, err := watch.ReadRoster(r.ctx, r.pool)
		r.must(err)
		status, err := watch.Look(r.ctx, roster, node, time.Second)
		r.must(err)
		if worst := status.Validators[0]; worst.PublicKey != halted || worst.Signing != watch.Stopped || status.Signing[watch.Stopped] != 1 {
			r.Errorf("the status has %+v", status.Validators)
		}

		validators, err := r.pool.ConfirmedStaking(r.ctx)
		r.must(err)
		stakes, err := requests.Read(r.ctx, node, validators)
		r.must(err)
		at := slices.IndexFunc(stakes.Stakes, func(s *requests.Stake) bool { return s.Key == halted })
		if _, err := stakes.Consolidate(stakes.Stakes[(at+1)%len(stakes.Stakes)], stakes.Stakes[at]); !errors.Is(err, poolstate.ErrHalted) {
			r.Errorf("a consolidation gives %v", err)
		}
		if targets := stakes.Plan(requests.LeastCap).Keyless(); len(targets) == 0 || slices.Contains(targets, halted) {
			r.Errorf("Izar's plan chooses %v", targets)
		}
		for _, target := range stakes.Plan(requests.LeastCap).Targets { // `izar register` writes the requests of these
			if target.Key == halted {
				r.Error("Izar's plan would register the halted key")
			}
		}
		outcome, err := r.pool.MakeIzarKeys(r.ctx, []tbls.PublicKey{halted}, coordinator.CeremonyOptions{AcceptUnaudited: true})
		if err != nil || outcome.Done != 0 || !strings.Contains(outcome.String(), poolstate.ErrHalted.Error()) {
			r.Errorf("a ceremony gives %+v, %v", outcome, err)
		}
	})
}
