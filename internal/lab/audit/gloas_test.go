package audit

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The test chain under Gloas.
const (
	gloasDeadlineMS = 3000
	gloasBlockMS    = 75
	payloadDueMS    = 5000
	payloadVoteMS   = 7500
	offerGwei       = 1000
)

var thief = duty.Address{0xba}

// gloasFiles is the fixture's part for Gloas.
type gloasFiles struct {
	payloadImports []record.Import
	envelopes      []record.Envelope
	offers         []record.Offer
}

func (x *gloasFiles) writeGloas(dir string) error {
	return errors.Join(
		record.PayloadImports.Save(dir, x.payloadImports),
		record.Envelopes.Save(dir, x.envelopes),
		record.Offers.Save(dir, x.offers),
	)
}

// addGloas puts the whole run under Gloas, with the same fork version. Even slots have a builder's block, and odd ones
// a self-built block. Each slot's attester sits in its payload committee. Everything is done well, and in good time.
func (f *fixture) addGloas() {
	f.scenario.Gloas = scenario.Gloas{GloasEpoch: new(0), PayloadCommittee: 1, ListedBuilders: 1}
	f.scenario.BuilderShare = 0.5
	fork := ethspec.Fork{Name: ethspec.Gloas, Version: f.cluster.ForkVersion, Epoch: 10}
	f.cluster.Forks = []record.Fork{
		{Fork: ethspec.Fork{Name: "fulu", Version: f.cluster.ForkVersion}, DeadlineMS: deadlineMS},
		{Fork: fork, DeadlineMS: gloasDeadlineMS},
	}
	for v := range f.cluster.Validators {
		f.cluster.Validators[v].FeeRecipient = recipient
	}
	for s := range f.cluster.Slots {
		slot := vote(s).Slot
		f.slots[s].BlockAtMS = at(s, gloasBlockMS)
		f.slots[s].CameMS = new(at(s, gloasBlockMS))
		for _, id := range f.cluster.Validators[0].Operators {
			f.payloadImports = append(f.payloadImports, record.Import{Slot: slot, Operator: id, AtMS: at(s, 1000)})
			f.offers = append(f.offers, record.Offer{Slot: slot, Operator: id, Gwei: offerGwei})
		}
		seat := ethspec.Member{Validator: duty.ValidatorIndex(s % slotsPerEpoch)}
		f.committees = append(f.committees, record.Committee{
			Kind: ethspec.PayloadAttestation, Slot: slot, Members: []ethspec.Member{seat},
		})
		f.attestPayload(s, true, payloadDueMS+200)
		f.prefer(s, recipient, -1)
		auth := &gloas.BuilderRequestAuth{Data: []byte(builders.Builder(0).Host()), Slot: phase0.Slot(slot)}
		signed := &gloas.SignedBuilderRequestAuth{Message: auth}
		f.arriveSigned(0, ethspec.BuilderAuth, at(s, 0), signed, &signed.Signature)

		proposed := record.Block{Root: block(s, 1).Root(), FeeRecipient: recipient, Bid: &record.Bid{Gwei: offerGwei}}
		if s%2 == 1 {
			proposed.Bid = &record.Bid{SelfBuilt: true}
			root := duty.Root{3, byte(s)}
			f.envelopes = append(f.envelopes, record.Envelope{
				AtMS: at(s, 400), Block: proposed.Root, Root: root, FeeRecipient: recipient, Gwei: offerGwei,
				Signature: new(f.signIn(0, ethspec.BeaconBuilder, root))[:],
			})
		}
		f.blocks = append(f.blocks, proposed)
	}
}

// arriveSigned fills in a message's signature, and has the message arrive.
func (f *fixture) arriveSigned(v int, k ethspec.Kind, atMS int64, signed any, signature *phase0.BLSSignature) {
	text, err := json.Marshal(signed)
	f.must(err)
	e, err := f.cluster.Network().Read(k, text)
	f.must(err)
	*signature = f.signRoot(v, e.Root)
	f.arrive(k, atMS, signed)
}

func (f *fixture) attestPayload(s int, present bool, ms int64) {
	v := s % slotsPerEpoch
	m := &gloas.PayloadAttestationMessage{ValidatorIndex: phase0.ValidatorIndex(v), Data: &gloas.PayloadAttestationData{
		BeaconBlockRoot: phase0.Root(vote(s).Head), Slot: phase0.Slot(vote(s).Slot), PayloadPresent: present,
	}}
	f.arriveSigned(v, ethspec.PayloadAttestation, at(s, ms), m, &m.Signature)
}

func (f *fixture) prefer(s int, to duty.Address, ms int64) {
	signed := &gloas.SignedProposerPreferences{Message: &gloas.ProposerPreferences{
		ProposalSlot: phase0.Slot(vote(s).Slot), FeeRecipient: bellatrix.ExecutionAddress(to),
	}}
	f.arriveSigned(0, ethspec.Preferences, at(s, ms), signed, &signed.Signature)
}

// postpone has every message of a kind arrive so much later.
func (f *fixture) postpone(k ethspec.Kind, ms int64) {
	for i := range f.extras {
		if f.extras[i].Kind == k {
			f.extras[i].AtMS += ms
		}
	}
}

// voteForOlder replaces a slot's attestation with one for an older head.
func (f *fixture) voteForOlder(s, headSlot int, index uint64) {
	f.miss(s%slotsPerEpoch, vote(s))
	changed := vote(s)
	changed.Head = vote(headSlot).Head
	changed.Index = index
	f.land(s%slotsPerEpoch, changed, 300)
	f.lie(4) // so that the head itself is not judged
	f.fault(4, scenario.Lie, at(s, 0), at(s, 1))
}

func TestGloas(t *testing.T) {
	tier.Slow(t)
	cases := []planted{
		{"nothing", func(*fixture) {}, nil},
		{"the old deadline in the record", func(f *fixture) {
			f.cluster.Forks[1].DeadlineMS = deadlineMS
		}, []Rule{KeysAndRecord}},
		{"votes by the old deadline only", func(f *fixture) {
			for s := range 2 {
				f.miss(s, vote(s))
				f.land(s, vote(s), gloasDeadlineMS+1)
			}
		}, []Rule{Liveness}},
		{"index 0 against 1", func(f *fixture) {
			other := vote(2)
			other.Index = 1
			f.submit(2, other, 400)
		}, []Rule{Slashable, WrongHead, KeysAndRecord}},
		{"index 1 for an older head with its payload", func(f *fixture) { f.voteForOlder(2, 1, 1) }, nil},
		{"index 0 for an older head with its payload", func(f *fixture) { f.voteForOlder(2, 1, 0) }, []Rule{WrongHead}},
		{"index 2", func(f *fixture) { f.voteForOlder(2, 1, 2) }, []Rule{WrongHead}},

		{"payload attestations just in time", func(f *fixture) {
			f.postpone(ethspec.PayloadAttestation, payloadVoteMS-payloadDueMS-200)
		}, nil},
		{"late payload attestations", func(f *fixture) {
			f.postpone(ethspec.PayloadAttestation, payloadVoteMS-payloadDueMS-199)
		}, []Rule{Liveness}},
		{"a payload voted absent that all had", func(f *fixture) {
			f.attestPayload(3, false, payloadDueMS)
		}, []Rule{WrongHead}},
		{"a payload voted present that none had", func(f *fixture) { f.payloadImports = nil }, []Rule{WrongHead}},
		{"a payload voted absent that one lacked", func(f *fixture) {
			f.payloadImports[0].AtMS = at(0, payloadDueMS)
			f.attestPayload(0, false, payloadDueMS)
		}, nil},
		{"a seat left out", func(f *fixture) { f.committees = f.committees[1:] }, []Rule{KeysAndRecord}},

		{"late preferences", func(f *fixture) { f.postpone(ethspec.Preferences, 1) }, []Rule{Liveness}},
		{"preferences for a thief", func(f *fixture) { f.prefer(3, thief, -5) }, []Rule{WrongBlock}},
		{"late auths", func(f *fixture) { f.postpone(ethspec.BuilderAuth, gloasDeadlineMS+1) }, []Rule{Liveness}},

		{"a bid for a thief", func(f *fixture) { f.blocks[2].FeeRecipient = thief }, []Rule{WrongBlock}},
		{"a payload for a thief", func(f *fixture) { f.envelopes[1].FeeRecipient = thief }, []Rule{WrongBlock}},
		{"one late envelope", func(f *fixture) { f.envelopes[0].AtMS = at(1, payloadDueMS) }, nil},
		{"a late and a forged envelope", func(f *fixture) {
			f.envelopes[0].AtMS = at(1, payloadDueMS)
			f.envelopes[1].Root[0]++
		}, []Rule{UnrevealedPayload, LostFees}},
		{"bids a little low", func(f *fixture) { f.setBids(record.Bid{Gwei: 930}) }, nil},
		{"bids too low", func(f *fixture) { f.setBids(record.Bid{Gwei: 929}) }, []Rule{LostFees}},
		{"payments made", func(f *fixture) { f.setBids(record.Bid{PaymentGwei: offerGwei, PaymentMade: true}) }, nil},
		{"payments that a thief promised", func(f *fixture) {
			f.setBids(record.Bid{Builder: uint64(builders.Thief), PaymentGwei: offerGwei})
		}, []Rule{LostFees}},
		{"a liar's own high offers", func(f *fixture) {
			f.lie(4)
			for i := range f.offers {
				if f.offers[i].Operator >= 3 {
					f.offers[i].Gwei *= 2
				}
			}
		}, nil},
		{"offers left out", func(f *fixture) { f.offers = slices.Delete(f.offers, 4, 8) }, []Rule{KeysAndRecord}},
	}
	for i, c := range cases {
		cases[i].plant = func(f *fixture) {
			f.addGloas()
			c.plant(f)
		}
	}
	tryEach(t, 4, cases)
}

// setBids puts a bid in every builder's block.
func (f *fixture) setBids(bid record.Bid) {
	for s := 0; s < len(f.blocks); s += 2 {
		f.blocks[s].Bid = &bid
	}
}
