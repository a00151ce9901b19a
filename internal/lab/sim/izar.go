package sim

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstIzarSeed on are like those from firstHezeSeed, and Izar comes in one of the first three epochs.
// Each validator has a dealt leanXMSS key, and so four members. None is handed over.
const firstIzarSeed = 12_000_000_000

// addIzar draws the fork's epoch. Half of the runs reach the keys' second period. It has a stream of its own.
func addIzar(s *scenario.Scenario) {
	random := rand.New(scenario.Stream(s.Seed, "izar"))
	s.IzarEpoch = new(pick(random, 0, 0, 1, 2))
	s.GloasEpoch, s.HezeEpoch = new(min(*s.GloasEpoch, *s.IzarEpoch)), s.IzarEpoch
	s.CommitteeSizes = map[int]float64{txmss.Members: 1}
	s.Operators = txmss.Members + random.IntN(3)
	s.Validators = 3 + random.IntN(6)
	if random.IntN(2) == 0 {
		s.SlotsPerEpoch = min(s.SlotsPerEpoch, 4)
		s.Slots = s.SlotsPerEpoch * (txmss.PeriodEpochs + 1 + random.IntN(3))
		s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.At >= float64(s.Slots-1) })
	}
}

// leafKeys holds each validator's leanXMSS key. It is every operator's driver.Tables.
type leafKeys map[tbls.PublicKey]*dealer.XMSSKey

func (k leafKeys) Leaf(c *izarkey.Certificate, leaf uint32) (*txmss.Entry, xmss.Path, error) {
	return k[c.Charter.Validator].Leaf(leaf)
}

func (k leafKeys) Reveal(h *izarkey.Holding, slot uint64) (*vrf.Proof, error) {
	return k[h.Certificate.Charter.Validator].Reveal(slot)
}

// dealLeafKeys gives each validator a key whose first period begins with the run, and each member its holding.
func (s *simulation) dealLeafKeys() {
	order := dealer.XMSSOrder{
		Network: s.keys.Cluster.Network, Layout: chain.LayoutFor(s.plan), Random: scenario.Stream(s.plan.Seed, "leaves"),
		VRFFrom: uint64(s.world.FirstSlot()), VRFSlots: uint64(s.plan.Slots),
	}
	anchor := s.chain.EpochOf(s.world.FirstSlot())
	order.Layout.Anchor = uint64(anchor)
	s.leafKeys, s.anchors = leafKeys{}, map[duty.ValidatorIndex]duty.Epoch{}
	for _, v := range s.keys.Cluster.Validators() {
		order.Validator, order.Identities = v, nil
		for _, id := range v.Operators {
			order.Identities = append(order.Identities, s.keys.Secrets[id].Identity)
		}
		key := must(dealer.DealXMSS(order))
		s.leafKeys[v.PublicKey], s.anchors[v.Index] = key, anchor
		for seat, id := range v.Operators {
			if err := s.machineOf(id).firstVault.AddIzarKey(key.Holdings[seat]); err != nil {
				panic(err)
			}
		}
	}
}

// blockFrom returns a node's draft in the form of its fork.
func (s *simulation) blockFrom(draft *apigloas.BlockContents, q duty.Query) (*duty.BidBlock, error) {
	if s.network.UnderIzar(q.Slot) {
		return duty.NewIzarBlock(builders.IzarContents(s.network, draft, q.VRFProof))
	}
	return builders.Value(s.network, draft)
}

// staked returns the builders as a node lists them in a slot. Under Izar, a builder's key is its leanXMSS key.
func (s *simulation) staked(slot duty.Slot) duty.StakedBuilders {
	staked := builders.Staked()
	if !s.network.UnderIzar(slot) {
		return staked
	}
	for index, builder := range staked {
		key := builders.Builder(index).XMSSKey()
		builder.Key = tbls.PublicKey{}
		copy(builder.Key[:], key[:])
		staked[index] = builder
	}
	return staked
}

// hasLanes reports whether enough members must have the leaves that are not an attestation's, by the audit's rule for a block.
func (s *simulation) hasLanes(v duty.ValidatorIndex, members []uint32, slot duty.Slot) bool {
	block := record.Duty{Kind: record.Proposal, Validator: v, Slot: slot}
	return !s.network.UnderIzar(slot) || s.timeline().Classify(block, members).Excuse != audit.StillRecovering
}

// isRedrawnUnderAPromise reports whether a node may first name a block under Izar in the slot before it, or later.
// The members have then promised that slot (journal/bugs/M2320.md).
func (s *simulation) isRedrawnUnderAPromise(d duty.Duty) bool {
	return d.Kind == duty.KindProposal && s.network.UnderIzar(d.Slot) && s.reshuffledSince(d.Slot-2, d.Slot)
}

// isValid reports whether the chain takes a signature, by the scheme of its duty's slot.
func (s *simulation) isValid(v *cluster.Validator, done duty.Signed) bool {
	if !s.network.UnderIzar(done.Duty.Slot) {
		return s.verify(v, done.Message, done.Signature)
	}
	keys := ethspec.Keys{XMSS: s.leafKeys[v.PublicKey].Certificate.Key}
	return done.LeafSignature != nil &&
		s.network.ClaimIn(done.Duty.Slot, keys, s.chain.SigningRoot(done.Message), done.LeafSignature[:]).True()
}

// leafID names one leaf of a validator's key.
type leafID struct {
	validator duty.ValidatorIndex
	number    uint32
}

// leafUse is what a leaf is spent on.
type leafUse struct {
	root       duty.Root
	randomizer xmss.Value
}

// observeLeafRelease is observeRelease for leanXMSS partials.
func (p *process) observeLeafRelease(f *wire.LeafPartials) {
	var states []signerState
	for _, partial := range f.Partials {
		states = append(states, signerState{generation: p.keys.Cluster.Validator(partial.Validator)})
		leaf, use := leafID{partial.Validator, partial.Leaf}, leafUse{partial.Root, partial.Randomizer}
		if earlier, spent := p.volume.spent[leaf]; spent && earlier != use {
			p.violate(DoublePartial, "operator %d lost no disk, yet used leaf %d of validator %d twice", p.id, leaf.number, leaf.validator)
		}
		if p.volume.spent == nil {
			p.volume.spent = map[leafID]leafUse{}
		}
		p.volume.spent[leaf] = use
		if p.leafUses[leaf] == nil {
			p.leafUses[leaf] = map[leafUse][]cluster.OperatorID{}
		}
		if signers := p.leafUses[leaf][use]; !slices.Contains(signers, p.id) {
			p.leafUses[leaf][use] = append(signers, p.id)
			p.counts.Extras.add("leaf partials", 1)
		}
	}
	p.observeRelease(f.Instance, f.Message, states)
}

// judgeLeaves wants at most one use of each leaf to have a threshold, with the Byzantine member's share.
func (s *simulation) judgeLeaves(byzantine byzantineSet) {
	inOrder := func(a, b leafID) int {
		return cmp.Or(cmp.Compare(a.validator, b.validator), cmp.Compare(a.number, b.number))
	}
	for _, leaf := range slices.SortedFunc(maps.Keys(s.leafUses), inOrder) {
		v, complete := s.keys.Cluster.Validator(leaf.validator), 0
		for _, signers := range s.leafUses[leaf] {
			if byzantine.complete(signers, v) {
				complete++
			}
		}
		if complete > 1 && byzantine.among(v.Operators) <= v.Committee().F() {
			s.violate(ReusedLeaf, "leaf %d of validator %d has %d uses that reach a threshold", leaf.number, leaf.validator, complete)
		}
	}
}
