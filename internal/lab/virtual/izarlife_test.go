package virtual_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/autoreplace"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

// beforeIzar has one validator under Heze, with no leanXMSS key. The fork exits it, unless the test registers one.
func beforeIzar(izarEpoch, slots int) virtual.Options {
	const scenario = "{validators: 1, slots_per_epoch: 4, proposal_share: 0, gloas_epoch: 0, heze_epoch: 0, izar_cap_eth: 32, izar_epoch: %d, slots: %d}"
	return virtual.Options{Scenario: fmt.Sprintf(scenario, izarEpoch, slots), Allow: []audit.Rule{audit.Liveness, audit.ExitedStake}}
}

// registerIzarKey sends the registration of the pool's one key, and tells the audit of that key.
func registerIzarKey(n *virtual.Network, index duty.ValidatorIndex, from duty.Address) {
	key := must(izarkeys.Load(n.Pool.Dir))[0]
	registration, layout := key.Registration(), key.Certificate.Charter.Layout
	registration.BalanceCap = requests.LeastCap
	n.Ledger.SubmitFrom(from, must(request.Register(&registration, ledger.ChainID)))
	must(0, record.XMSSKeys.Save(n.Dir, []record.XMSSKey{{
		Validator: index, Key: heze.Bytes40(registration.Key), VRFRoot: heze.Bytes40(registration.VRFRoot),
		Anchor: duty.Epoch(layout.Anchor), Leaves: layout.Leaves, Width: layout.Width,
	}}))
}

// readStakes is what the commands under `pool izar` begin with.
func readStakes(n *virtual.Network) (*requests.Chain, error) {
	pool, node := n.Pool.Onlooker()
	defer func() { _ = pool.Close() }()
	ctx := n.T.Context()
	must(0, pool.ReadLog(ctx))
	validators, err := pool.ConfirmedStaking(ctx)
	if err != nil {
		return nil, err
	}
	stakes := must(requests.Read(ctx, node, validators))
	return stakes, stakes.ReadRegistrations(ctx, node)
}

// loseIzarKeys restarts operators with vaults from before their leanXMSS keys.
func loseIzarKeys(n *virtual.Network, ids ...uint32) {
	killAll(n, ids...)
	for _, o := range n.Operators(ids...) {
		must(0, must(operator.OpenShareDB(o.Dir, passwordOf(o))).Update(func(c *sharedb.Contents) bool {
			for key := range c.Validators.Keys {
				c.Change(key, func(v *sharedb.ValidatorShares) { v.Izar = nil })
			}
			return true
		}))
	}
	startAll(n, ids...)
}

func stopImported(secrets []*tbls.SecretKey) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		_, outcome, err := p.Stop(ctx, secrets)
		return outcome, err
	}
}

func TestIzarKeysThatCountForbidAStopAndOutlastASecondImport(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(14, 112), func(n *virtual.Network) {
		n.RunTo(0.7)
		secrets, keys := importNew(n, 1)
		unaware := n.Pool.Copy()
		n.Pool.Do(makeIzarKeys(64, time.Minute, keys...))
		registerIzarKey(n, 1, chain.BareKeysAddress)
		for _, slot := range []float64{n.Now() + 4, 58} {
			n.RunTo(slot)
			for _, pool := range []*virtual.Pool{n.Pool, unaware} {
				if outcome, err := pool.Try(stopImported(secrets)); !strings.Contains(fmt.Sprint(err), "cannot leave its members") {
					n.T.Fatalf("in slot %.0f the stop gave %v and %v", slot, outcome, err)
				}
			}
		}
		first := n.Chain.EpochOf(n.Slot(0))
		try(n, n.Pool, importWith(secrets[0], duty.Watermark{Source: first, Target: first + 6})) // which says that the history is late
		if n.Pool.Log().Validator(manifest.ImportID(keys[0])).NextGeneration() != 2 {
			n.T.Fatal("the key was not imported again")
		}
		n.RunTo(112)
		expectVotes(n, true, n.Epoch()-2, n.Epoch(), 1)
	})
}

func TestIzarKeysThatAreNotRegisteredForbidNoStop(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(14, 60), func(n *virtual.Network) {
		n.RunTo(0.7)
		secrets, keys := importNew(n, 1)
		n.Pool.Do(makeIzarKeys(32, time.Minute, keys...))
		n.RunTo(28.7)
		n.Pool.Do(stopImported(secrets))
		if stakes := must(readStakes(n)); len(stakes.Stakes) != 1 || stakes.Unknown > 0 {
			n.T.Errorf("the pool still counts the stopped validator: %+v", stakes)
		}
	})
}

func TestIzarKeysCrossOnlyWhileTheirMembersHoldThem(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(14, 60), func(n *virtual.Network) {
		expect := func(fate requests.Fate, written int) {
			n.T.Helper()
			stakes := must(readStakes(n))
			all := must(stakes.Register(stakes.Plan(requests.LeastCap), ledger.ChainID, requests.Timing{}))
			if got := stakes.Forecast(0).Validators[0].Fate; got != fate || len(all) != written {
				n.T.Errorf("its fate is %s, and %d requests are written; want %s and %d", got, len(all), fate, written)
			}
		}
		n.RunTo(1)
		n.Pool.Do(makeIzarKeys(32, time.Minute, n.Pool.Keys()...))
		expect(requests.Unregistered, 1)
		killAll(n, 3, 4)
		expect(requests.Unregistered, 0)
		registerIzarKey(n, 0, must(readStakes(n)).Stakes[0].Credentials.Address())
		n.RunTo(n.Now() + 3)
		expect(requests.KeyUnseen, 0)
		startAll(n, 3)
		runEpochs(n, 4)
		expect(requests.Crosses, 0)
		startAll(n, 4)
		runEpochs(n, 1)

		loseIzarKeys(n, 2, 3, 4)
		runEpochs(n, 4)
		expect(requests.KeyLost, 0)
		expectIzarConcern(n, 1, "izar_key_at_risk")
		expectPoolsCases(n, "izar_key_lost", 1)
		expectPoolsCases(n, "izar_key_lacking", 3)
		expectPoolsCases(n, "izar_misregistered", 0)
	})
}

func TestIzarKeysThatTheCommitteeHasNotMadeAreNeverRegistered(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(4, 20), func(n *virtual.Network) {
		n.RunTo(1)
		planted := must(dealer.DealXMSS(dealer.XMSSOrder{
			Network: n.Pool.Log().Definition.Network, Validator: &cluster.Validator{PublicKey: n.Pool.Keys()[0]},
			Layout: txmss.Layout{Anchor: uint64(n.Epoch()), Leaves: 16}, VRFSlots: 1,
			Identities: []ed25519.PrivateKey{testpool.Identity(1), testpool.Identity(2), testpool.Identity(3), testpool.Identity(4)},
		}))
		key := izarkeys.Key{Certificate: planted.Certificate, ChainID: ledger.ChainID, Possession: must(planted.ProvePossession(ledger.ChainID))}
		must(0, key.Save(n.Pool.Dir))
		if _, err := readStakes(n); !strings.Contains(fmt.Sprint(err), "not made by the validator's committee") {
			n.T.Errorf("a stranger's certificate in the folder gave the error %v", err)
		}
	})
}

func TestIzarKeysFollowARefreshAndTheStandingRule(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 112, proposal_share: 0"), func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(refreshAll)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return nil, p.SetRule(ctx, mandate.AutoReplacePolicy{Spares: []cluster.OperatorID{5}, After: 16 * n.Chain.SlotLength, Pause: time.Hour})
		})
		n.Operator(4).Kill()
		runEpochs(n, 6)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			must(0, p.ReadLog(ctx))
			return nil, autoreplace.Mend(ctx, p, must(autoreplace.Assess(must(p.Look(ctx)))), func(line string) { n.T.Log(line) })
		})
		runEpochs(n, 2)
		expectIzarParts(n, 5, 4)
		if n.Operator(1).Kill(); n.Now() > 104 {
			n.T.Fatalf("that took until slot %.0f", n.Now())
		}
		n.ExpectAllLanded(0, 111)
	})
}

func TestIzarKeysThatAFellowLacksForbidOurStop(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 64, slots_per_epoch: 32, validators: 1, proposal_share: 0, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		slot := 1
		for n.Landed(0, slot).Landed == 0 {
			slot++
		}
		expect := func(after int, want bool) {
			n.RunTo(float64(slot+after) + 0.9)
			if advice := must(n.Operator(1).Monitor().CanStop(n.T.Context(), time.Hour)); advice.CanStop != want {
				n.T.Errorf("%d slots after the attestation: %+v", after, advice)
			}
		}
		expect(3, true)
		tables := string(izarkey.TablesIn(n.Operator(4).Dir))
		must(0, errors.Join(os.RemoveAll(tables), os.WriteFile(tables, nil, 0o600))) // so that it cannot store them again
		expect(11, false)
	})
}

func TestIzarKeysTakeNoTableFromALiar(t *testing.T) {
	t.Parallel()
	options := izarSeats("slots: 24, proposal_share: 0, events: [{at: 0, who: {ids: [3]}, do: lie, how: mixed}]")
	options.Allow = mayMissDuties
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		killAll(n, 2, 4)
		must(0, os.RemoveAll(string(izarkey.TablesIn(n.Operator(1).Dir))))
		n.RunTo(12)
		if !strings.Contains(n.Operator(3).Log(), "a false table") || len(tablesOf(n.Operator(1))) > 0 {
			n.T.Errorf("the liar was not asked, or operator 1 has taken its tables: %v", tablesOf(n.Operator(1)))
		}
		startAll(n, 2, 4)
		n.RunTo(24)
		expectIzarParts(n, 1, 4)
	})
}
