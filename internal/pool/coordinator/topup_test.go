package coordinator_test

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// listedStates is a beacon node that knows these validators.
type listedStates struct {
	*world
	states map[tbls.PublicKey]beacon.ValidatorState
}

func (l listedStates) Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	return l.states, nil
}

// "The same keys and amount always give the same file, so the command can be run again", and pool.md sends top-ups/*.
// So the same command must not put a key's deposit into a second file, unless it says that there is one already.
func TestTheSameTopUpCommandWritesNoSecondDeposit(t *testing.T) {
	for name, c := range map[string]struct {
		all     bool
		between func(*beacon.ValidatorState)
	}{
		"control: nothing happens between": {true, func(*beacon.ValidatorState) {}},
		"named keys, of which one switches to 0x02": {false, func(s *beacon.ValidatorState) {
			s.Credentials[0] = deposit.Compounding
		}},
		"all keys, of which one exits": {true, func(s *beacon.ValidatorState) { s.Status = "active_exiting" }},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				made := w.create(four, four, four)
				states := map[tbls.PublicKey]beacon.ValidatorState{}
				var named []tbls.PublicKey
				for _, v := range made {
					states[v.PublicKey] = beacon.ValidatorState{Status: "active_ongoing", Credentials: v.Credentials}
					if !c.all {
						named = append(named, v.PublicKey)
					}
				}
				w.pool.Beacon = listedStates{w, states}
				_, outcome, err := w.pool.TopUp(w.Context(), named, 8*deposit.GweiPerEther)
				w.done(outcome, err)

				changed := states[made[0].PublicKey]
				c.between(&changed)
				states[made[0].PublicKey] = changed
				_, outcome, err = w.pool.TopUp(w.Context(), named, 8*deposit.GweiPerEther)
				if err == nil && strings.Contains(outcome.String(), "already") {
					return
				}

				paths := must(filepath.Glob(w.path("pool", folder.TopUpsDir, "*", "deposit_data.json")))
				var ether uint64
				for _, path := range paths {
					var deposits []deposit.Data
					w.ok(json.Unmarshal(must(os.ReadFile(path)), &deposits))
					for _, d := range deposits {
						if d.PublicKey == made[1].PublicKey {
							ether += d.Gwei / deposit.GweiPerEther
						}
					}
				}
				if ether != 8 {
					w.Errorf("an unchanged validator was to get 8 ETH, and %d files give it %d, with no warning", len(paths), ether)
				}
			})
		})
	}
}

func TestATopUpThatWasOrderedBeforeSaysSo(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		v := w.create(four)[0]
		w.pool.Beacon = listedStates{w, map[tbls.PublicKey]beacon.ValidatorState{
			v.PublicKey: {Status: "active_ongoing", Credentials: v.Credentials},
		}}
		for run := range 3 {
			if run == 2 { // as in another folder
				w.ok(os.RemoveAll(w.path("pool", folder.TopUpsDir)))
			}
			_, outcome, err := w.pool.TopUp(w.Context(), nil, 8*deposit.GweiPerEther)
			w.done(outcome, err)
			if warns := strings.Contains(outcome.String(), "may have been sent already"); warns != (run > 0) {
				w.Errorf("run %d says %q", run, outcome)
			}
		}
	})
}

// The log's state keeps a validator's last 16 top-ups only.
func TestATopUpThatWasOrderedLongAgoSaysSo(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		v := w.create(four)[0]
		w.pool.Beacon = listedStates{w, map[tbls.PublicKey]beacon.ValidatorState{
			v.PublicKey: {Status: "active_ongoing", Credentials: v.Credentials},
		}}
		const different = 17
		for run := range uint64(different + 1) {
			w.ok(os.RemoveAll(w.path("pool", folder.TopUpsDir)))
			_, outcome, err := w.pool.TopUp(w.Context(), nil, (1+run%different)*deposit.GweiPerEther)
			w.done(outcome, err)
			if warns := strings.Contains(outcome.String(), "may have been sent already"); warns != (run == different) {
				w.Errorf("run %d says %q", run, outcome)
			}
		}
	})
}

// firstSyncs is a client whose first node is syncing, and has old states. It finds that out when it asks for the slot.
type firstSyncs struct {
	listedStates
	present map[tbls.PublicKey]beacon.ValidatorState
}

func (f *firstSyncs) CurrentSlot(ctx context.Context) (beacon.Slots, error) {
	f.states = f.present
	return f.listedStates.CurrentSlot(ctx)
}

func TestATopUpDoesNotGoByANodeThatIsSyncing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		v := w.create(four)[0]
		as := func(status beacon.ValidatorStatus) map[tbls.PublicKey]beacon.ValidatorState {
			return map[tbls.PublicKey]beacon.ValidatorState{v.PublicKey: {Status: status, Credentials: v.Credentials}}
		}
		w.pool.Beacon = &firstSyncs{listedStates{w, as("active_ongoing")}, as("exited_unslashed")}
		_, _, err := w.pool.TopUp(w.Context(), []tbls.PublicKey{v.PublicKey}, 8*deposit.GweiPerEther)
		if err == nil || !strings.Contains(err.Error(), "exited_unslashed") {
			w.Errorf("a top-up of a validator that has exited: %v", err)
		}
	})
}

// stuck is a node that has no peers, and says that it is in sync.
type stuck struct{ listedStates }

func (s stuck) HeadSlot() duty.Slot { return s.slot() - duty.Slot(s.chain.SlotsPerEpoch) - 1 }

func TestATopUpDoesNotGoByANodeThatIsStuck(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		v := w.create(four)[0]
		w.pool.Beacon = stuck{listedStates{w, map[tbls.PublicKey]beacon.ValidatorState{
			v.PublicKey: {Status: "active_ongoing", Credentials: v.Credentials},
		}}}
		_, _, err := w.pool.TopUp(w.Context(), nil, 8*deposit.GweiPerEther)
		w.refused("it may be stuck", err)
	})
}

// registry is a node that shows every validator as active, with some credentials.
type registry struct {
	*world
	credentials deposit.Credentials
}

func (r registry) Validators(
	_ context.Context, keys []tbls.PublicKey,
) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	known := map[tbls.PublicKey]beacon.ValidatorState{}
	for _, key := range keys {
		at := slices.IndexFunc(r.pool.State().InOrder(), func(v *poolstate.Validator) bool { return v.PublicKey == key })
		known[key] = beacon.ValidatorState{Index: duty.ValidatorIndex(at), Status: "active_ongoing", Credentials: r.credentials}
	}
	return known, nil
}

func (r registry) Accounts(_ context.Context, indices []duty.ValidatorIndex, _ ...beacon.ValidatorStatus) (all []beacon.Account, _ error) {
	for _, index := range indices {
		a := beacon.Account{Index: index, Status: "active_ongoing", Gwei: 32 * deposit.GweiPerEther}
		a.Validator.Withdrawal, a.Validator.PublicKey = r.credentials, beacon.ListedKey(r.pool.State().InOrder()[index].PublicKey)
		all = append(all, a)
	}
	return all, nil
}

func (w *world) topUp(credentials deposit.Credentials) (*report.Outcome, error) {
	w.pool.Beacon = registry{w, credentials}
	_, outcome, err := w.pool.TopUp(w.Context(), nil, 2*deposit.GweiPerEther)
	return outcome, err
}

func TestNoCrashWritesATopUpTwice(t *testing.T) {
	everyCrashOfFew(t, []id{0, 2}, func(w *world, c crash) bool {
		made := w.create(four)[0]
		happened := c.during(w, func(ctx context.Context) {
			w.pool.Beacon = registry{w, made.Credentials}
			_, _, _ = w.pool.TopUp(ctx, nil, 2*deposit.GweiPerEther)
		})
		w.done(w.topUp(made.Credentials))
		paths := must(filepath.Glob(w.path("pool", folder.TopUpsDir, "*", "*")))
		var written []deposit.Data
		w.ok(json.Unmarshal(must(os.ReadFile(paths[0])), &written))
		want := made.Deposit()
		want.Gwei = 2 * deposit.GweiPerEther
		if len(paths) != 1 || len(written) != 1 || written[0].Message != want {
			w.Fatalf("the files are %v, and the first has %+v", paths, written)
		}
		w.ok(written[0].Verify())
		return happened
	})
}

func TestATopUpGoesToTheSameAddress(t *testing.T) {
	tier.Quick(t)
	inWorld(t, 4, func(w *world) {
		c := w.create(four)[0]
		thiefs := must(deposit.NewCredentials(deposit.Execution, duty.Address{9}))
		_, err := w.topUp(thiefs)
		w.refused("THE CHAIN PAYS IT OUT TO", err)
		topUp := mandate.TopUp{ValidatorID: c.ValidatorID, Key: mandate.BLS(c.PublicKey), Credentials: thiefs, Gwei: 1e9}
		w.refused("withdrawal address", w.order(mandate.Order{TopUp: []mandate.TopUp{topUp}}))
	})
}

func TestAnImportedKeyGetsNoFirstDepositFromItsMembers(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		_, c := w.importedAndSigning()
		credentials := must(deposit.NewCredentials(deposit.Compounding, duty.Address{9}))
		w.fails("could be its first deposit", must(w.topUp(credentials)))
		for _, n := range w.nodes {
			n.change(func(contents *sharedb.Contents) {
				contents.Change(c.PublicKey, func(v *sharedb.ValidatorShares) { v.Indexed = true })
			})
		}
		w.done(w.topUp(credentials))
	})
}
