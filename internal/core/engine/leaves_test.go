package engine_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/driver"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

const periodSlots = txmss.PeriodEpochs * slotsPerEpoch

// izarNetwork is a committee under Izar, in which validator 0 has a leanXMSS key. Its first period begins at firstSlot.
// It fails its test on a bad signature, and on a member's second use of a leaf.
type izarNetwork struct {
	*gloasNetwork
	key    *dealer.XMSSKey
	uses   map[[2]uint32]wire.LeafPartial // by member and leaf
	caught []cluster.OperatorID
}

func newIzarNetwork(t *testing.T, policies ...duty.PolicyChange) *izarNetwork {
	z := &izarNetwork{gloasNetwork: newGloasNetwork(t, 4, 0, policies...), uses: map[[2]uint32]wire.LeafPartial{}}
	z.chain.SetForks([]duty.Fork{{Name: duty.Izar}})
	var identities []ed25519.PrivateKey
	for _, id := range []cluster.OperatorID{3, 1, 4, 2} { // seats need not follow the ids
		identities = append(identities, z.keys.Secrets[id].Identity)
	}
	var err error
	z.key, err = dealer.DealXMSS(dealer.XMSSOrder{
		Network: z.keys.Cluster.Network, Validator: z.keys.Cluster.Validator(0), Identities: identities,
		Layout: txmss.Layout{Anchor: uint64(chain.EpochOf(firstSlot)), Leaves: 64}, VRFSlots: 1,
	})
	tables := izarkey.TablesIn(t.TempDir())
	if err != nil || z.key.InstallTable(0, tables) != nil {
		t.Fatal("the key cannot be dealt: ", err)
	}
	z.prepare = func(p *process, folder *driver.Folder) {
		seat := slices.IndexFunc(identities, func(k ed25519.PrivateKey) bool { return k.Equal(p.shares.Identity) })
		if err := p.shares.AddIzarKey(z.key.Holdings[seat]); err != nil {
			t.Fatal(err)
		}
		folder.Tables = tables
	}
	z.intercept = z.watch
	z.drain()
	for _, id := range z.committee().Members {
		z.start(id, memdisk.New())
	}
	return z
}

func (z *izarNetwork) watch(m *member, action engine.Action) (handled bool) {
	switch a := action.(type) {
	case engine.Caught:
		z.caught = append(z.caught, a.Peer)
	case engine.Send:
		frame, _, _ := wire.Decode(a.Frame)
		if partials, ok := frame.(*wire.LeafPartials); ok {
			p := partials.Partials[0]
			at := [2]uint32{uint32(m.Self), p.Leaf}
			if first, used := z.uses[at]; used && (first.Root != p.Root || first.Randomizer != p.Randomizer) {
				z.t.Fatalf("operator %d has used leaf %d twice", m.Self, p.Leaf)
			}
			z.uses[at] = p
		}
	case engine.Submit:
		signature, _ := xmss.ParseSignature(a.LeafSignature[:])
		if !z.key.Certificate.Key.Verify(xmss.Pad(z.chain.SigningRoot(a.Message)), signature) {
			z.t.Fatalf("operator %d submitted a bad signature on a %v", m.Self, a.Duty.Kind)
		}
		z.serve(m, action)
		return true
	}
	return z.serve(m, action)
}

// expectLeaves runs to a slot's end, and expects its signatures of one kind to have these leaves.
func (z *izarNetwork) expectLeaves(k duty.Kind, s duty.Slot, want ...uint32) {
	z.t.Helper()
	z.runTo(s+1, -step)
	var leaves []uint32
	for _, one := range z.submissionsOf(k, s) {
		if signature, _ := xmss.ParseSignature(one.LeafSignature[:]); !slices.Contains(leaves, signature.Leaf) {
			leaves = append(leaves, signature.Leaf)
		}
	}
	if !slices.Equal(leaves, want) {
		z.t.Fatalf("the %v of slot %d has the leaves %v, want %v", k, s, leaves, want)
	}
}

func TestAnAttestationTakesNoMoreStepsUnderIzar(t *testing.T) {
	t.Parallel()
	bls, z := newGloasNetwork(t, 4, 0), newIzarNetwork(t)
	var took []time.Duration
	for _, g := range []*gloasNetwork{bls, z.gloasNetwork} {
		for _, m := range g.members {
			m.lag = 100 * time.Millisecond
		}
		g.runTo(firstSlot+1, -step)
		took = append(took, g.submissionsOf(duty.KindAttestation, firstSlot)[0].into)
	}
	z.expectLeaves(duty.KindAttestation, firstSlot, 1)
	if took[1] > took[0] {
		t.Errorf("it took %v with BLS, and %v with leanXMSS", took[0], took[1])
	}
}

func TestALiarInAnySeatStopsNoLeafSignature(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	lies := map[string]func(wire.Frame) wire.Frame{
		"silence": func(wire.Frame) wire.Frame { return nil },
		"a false coin": func(f wire.Frame) wire.Frame {
			if coins, ok := f.(*wire.Coins); ok && len(coins.Shares) > 0 {
				coins.Shares[0].Share[3] ^= 1
				for leaf := range uint32(100) {
					coins.Shares = append(coins.Shares, wire.CoinShare{Leaf: leaf << 20, Validator: duty.ValidatorIndex(leaf % 3)})
				}
			}
			return f
		},
		"a false partial": func(f wire.Frame) wire.Frame {
			if partials, ok := f.(*wire.LeafPartials); ok {
				partials.Partials[0].Share = bytes.Repeat([]byte{1}, len(partials.Partials[0].Share))
			}
			return f
		},
		"another leaf": func(f wire.Frame) wire.Frame {
			if partials, ok := f.(*wire.LeafPartials); ok {
				partials.Partials[0].Leaf, partials.Partials[0].Share = 1<<31, nil
			}
			return f
		},
	}
	for liar := range cluster.OperatorID(4) {
		t.Run(fmt.Sprint("operator ", liar+1), func(t *testing.T) {
			z, leaf := newIzarNetwork(t), uint32(1)
			for id, m := range z.members {
				if id != liar+1 {
					m.lag = 2 * step // so that the lie comes first
				}
			}
			for name, lie := range lies {
				z.caught = nil
				z.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
					if from == liar+1 {
						return lie(f)
					}
					return f
				}
				z.expectLeaves(duty.KindAttestation, firstSlot+duty.Slot(leaf-1)*slotsPerEpoch, leaf)
				caught := slices.Compact(z.caught)
				if isProvable := name == "a false partial"; isProvable != slices.Equal(caught, []cluster.OperatorID{liar + 1}) || len(caught) > 1 {
					t.Errorf("after %s, these were caught: %v", name, caught)
				}
				leaf++
			}
		})
	}
}

// proposeNext has validator 0 propose in the slot after s, and tells the members so as s begins.
func (z *izarNetwork) proposeNext(s duty.Slot) {
	z.runTo(s, 0)
	z.owe(duty.Duty{Kind: duty.KindProposal, Slot: s + 1})
}

func TestMembersThatDifferOnALaneFindALeafInCommon(t *testing.T) {
	t.Parallel()
	z := newIzarNetwork(t)
	const s = firstSlot + periodSlots
	cutOff := cluster.OperatorID(1)
	z.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if from == cutOff || to == cutOff {
			return nil
		}
		return f
	}
	z.proposeNext(s)
	z.expectLeaves(duty.KindProposerPreferences, s, 23)
	cutOff = 2 // and operator 1 takes leaf 23 for unused
	z.proposeNext(s + 2)
	z.expectLeaves(duty.KindProposerPreferences, s+2, 11)
	z.proposeNext(s + 4)
	z.expectLeaves(duty.KindProposerPreferences, s+4)
}

func TestBuildersGetTheirLeavesInThePolicysOrder(t *testing.T) {
	t.Parallel()
	policy := duty.Policy{Builder: true, Builders: "https://a.example https://b.example https://c.example"}
	z := newIzarNetwork(t, duty.PolicyChange{Policy: policy})
	const s = firstSlot + periodSlots
	z.runTo(s, 0)
	z.owe(duty.Duty{Kind: duty.KindProposal, Slot: s + 2})
	z.expectLeaves(duty.KindBuilderAuth, s, 24, 12)
	z.expectLeaves(duty.KindBuilderAuth, s+1, 24, 12) // to repeat them spends nothing
	z.runTo(s+2, time.Second)
	asked := z.queries[slices.IndexFunc(z.queries, func(q duty.Query) bool { return q.Kind == duty.KindProposal })].Builders
	if asked == nil || len(*asked) != 2 || (*asked)[0].URL != "https://a.example" || (*asked)[1].LeafSignature == nil {
		t.Errorf("the node was to ask %v", asked)
	}
}

func TestAMemberThatHasStartedCollectsAtALeafThatItMayNotUse(t *testing.T) {
	t.Parallel()
	z := newIzarNetwork(t)
	z.runTo(firstSlot+1, 0)
	z.start(1, memdisk.New())
	z.proposeNext(firstSlot + 3)
	z.expectLeaves(duty.KindProposerPreferences, firstSlot+3, 11)
	_, signed := z.uses[[2]uint32{1, 11}]
	if submitted := len(z.submissionsOf(duty.KindProposerPreferences, firstSlot+3)); signed || submitted != 4 {
		t.Errorf("the member that started has signed: %v; %d members have submitted", signed, submitted)
	}
}

func TestTwoStartsInOnePeriodLoseItsLanesAndBlameNoDisk(t *testing.T) {
	t.Parallel()
	z := newIzarNetwork(t)
	z.runTo(firstSlot+1, 0)
	z.start(1, memdisk.New())
	z.start(2, memdisk.New())
	var reasons []tracker.Reason
	z.intercept = func(m *member, action engine.Action) bool {
		if settled, ok := action.(engine.Settled); ok && m.Self == 3 && settled.Traces[0].Duty.Kind == duty.KindProposerPreferences {
			_, missed := tracker.New(3, z.chain).Settle(settled.Traces)
			reasons = append(reasons, missed.Reason)
		}
		return z.watch(m, action)
	}
	z.proposeNext(firstSlot + 3)
	z.expectLeaves(duty.KindProposerPreferences, firstSlot+3)
	z.proposeNext(firstSlot + periodSlots)
	if !slices.Equal(reasons, []tracker.Reason{tracker.NoQuorum}) {
		t.Errorf("the miss has the reasons %v", reasons)
	}
	z.expectLeaves(duty.KindProposerPreferences, firstSlot+periodSlots, 23)
}
