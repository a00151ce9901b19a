package audit

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/OffchainLabs/go-bitfield"
	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// extraFiles is the fixture's part for extra duties.
type extraFiles struct {
	committees []record.Committee
	selections []record.Selection
	extras     []record.Extra
	blocks     []record.Block
}

func (x *extraFiles) write(dir string) error {
	return errors.Join(record.Committees.Save(dir, x.committees), record.Selections.Save(dir, x.selections),
		record.Extras.Save(dir, x.extras), record.Blocks.Save(dir, x.blocks))
}

var (
	recipient = duty.Address{0xfe}
	graffiti  = duty.Root{'h', 'i'}
)

// addExtras has each attester aggregate its committee of one, and validator 0 sit in subnet 1, all in good time.
func (f *fixture) addExtras() {
	f.scenario.Extras = scenario.Extras{Aggregation: true, SyncCommittee: 1, BuilderShare: 0.5, Graffiti: "hi"}
	for v := range f.cluster.Validators {
		f.cluster.Validators[v].FeeRecipient = recipient
		f.register(v, recipient)
	}
	for s := range f.cluster.Slots {
		f.blocks = append(f.blocks, record.Block{Root: block(s, 1).Root(), FeeRecipient: recipient, Graffiti: graffiti})
		f.addToCommittee(ethspec.Aggregate, s, s%slotsPerEpoch, 0, 1)
		f.aggregate(s, deadlineMS+100, func(*electra.AggregateAndProof) {})
		f.syncMessage(s, vote(s).Head, 300)
		f.addToCommittee(ethspec.Contribution, s, 0, 1, 1)
		f.contribute(s)
	}
}

func (f *fixture) signRoot(v int, root duty.Root) phase0.BLSSignature {
	return phase0.BLSSignature(f.keys[v][0].Sign(tbls.Hash(root[:])))
}

func (f *fixture) signIn(v int, domain ethspec.Domain, root duty.Root) phase0.BLSSignature {
	return f.signRoot(v, f.cluster.Network().SigningRoot(domain, 0, root))
}

func (f *fixture) proof(k ethspec.Kind, s, v int, index uint64) phase0.BLSSignature {
	return f.signRoot(v, f.cluster.Network().Selection(k, vote(s).Slot, index))
}

func (f *fixture) addToCommittee(k ethspec.Kind, s, v int, index uint64, length int) {
	member := ethspec.Member{Validator: duty.ValidatorIndex(v)}
	if k == ethspec.Contribution {
		length = ethspec.SyncSubnetSize
	}
	f.committees = append(f.committees, record.Committee{Kind: k, Slot: vote(s).Slot, Index: index, Length: length, Members: []ethspec.Member{member}})
	f.selections = append(f.selections, record.Selection{
		Kind: k, Slot: vote(s).Slot, Committee: index, Validator: member.Validator, Proof: tbls.Signature(f.proof(k, s, v, index)),
	})
}

func (f *fixture) arrive(k ethspec.Kind, atMS int64, signed any) {
	text, err := json.Marshal(signed)
	f.must(err)
	f.extras = append(f.extras, record.Extra{AtMS: atMS, Kind: k, Signed: text, Verdict: "accepted"})
}

func (f *fixture) register(v int, to duty.Address) { f.registerAt(v, to, time.Unix(1e9, 0)) }

func (f *fixture) registerAt(v int, to duty.Address, timestamp time.Time) {
	m := &apiv1.ValidatorRegistration{
		FeeRecipient: bellatrix.ExecutionAddress(to), GasLimit: 1, Timestamp: timestamp, Pubkey: phase0.BLSPubKey(f.cluster.Validators[v].PublicKey),
	}
	root := ethspec.SigningRoot(ethspec.ApplicationBuilder, f.cluster.ForkVersion, duty.Root{}, ethspec.RootOf(m))
	f.arrive(ethspec.Registration, at(0, 0), &apiv1.SignedValidatorRegistration{Message: m, Signature: f.signRoot(v, root)})
}

func (f *fixture) aggregate(s int, ms int64, spoil func(*electra.AggregateAndProof)) {
	v := s % slotsPerEpoch
	votes := &electra.Attestation{
		AggregationBits: bitfield.Bitlist{0b11}, Data: new(phase0.AttestationData),
		Signature: phase0.BLSSignature(f.sign(v, theChain, vote(s))), CommitteeBits: bitfield.Bitvector64{1, 7: 0},
	}
	f.must(votes.Data.UnmarshalSSZ(vote(s).Bytes()))
	m := &electra.AggregateAndProof{AggregatorIndex: phase0.ValidatorIndex(v), Aggregate: votes, SelectionProof: f.proof(ethspec.Aggregate, s, v, 0)}
	spoil(m)
	f.arrive(ethspec.Aggregate, at(s, ms), &electra.SignedAggregateAndProof{Message: m, Signature: f.signIn(v, ethspec.AggregateAndProof, ethspec.RootOf(m))})
}

func (f *fixture) syncMessage(s int, head duty.Root, ms int64) {
	f.arrive(ethspec.SyncMessage, at(s, ms), &altair.SyncCommitteeMessage{
		Slot: phase0.Slot(vote(s).Slot), BeaconBlockRoot: phase0.Root(head), Signature: f.signIn(0, ethspec.SyncCommittee, head),
	})
}

// contribute sends one whether or not the validator was selected.
func (f *fixture) contribute(s int) {
	m := &altair.ContributionAndProof{SelectionProof: f.proof(ethspec.Contribution, s, 0, 1), Contribution: &altair.SyncCommitteeContribution{
		Slot: phase0.Slot(vote(s).Slot), BeaconBlockRoot: phase0.Root(vote(s).Head), SubcommitteeIndex: 1,
		AggregationBits: bitfield.Bitvector128{1, 15: 0}, Signature: f.signIn(0, ethspec.SyncCommittee, vote(s).Head),
	}}
	f.arrive(ethspec.Contribution, at(s, deadlineMS+100), &altair.SignedContributionAndProof{Message: m, Signature: f.signIn(0, ethspec.ContributionAndProof, ethspec.RootOf(m))})
}

// redo takes back what was sent of one kind in measured slots 1 and 2, and has the test send what it likes.
func redo(k ethspec.Kind, send func(f *fixture, s int)) func(*fixture) {
	return func(f *fixture) {
		f.extras = slices.DeleteFunc(f.extras, func(e record.Extra) bool { return e.Kind == k && at(1, 0) <= e.AtMS && e.AtMS < at(3, 0) })
		send(f, 1)
		send(f, 2)
	}
}

func spoilt(spoil func(*electra.AggregateAndProof)) func(*fixture) {
	return redo(ethspec.Aggregate, func(f *fixture, s int) { f.aggregate(s, deadlineMS+100, spoil) })
}

func TestExtraDuties(t *testing.T) {
	tier.Slow(t)
	unchanged := func(*electra.AggregateAndProof) {}
	cases := []planted{
		{"flawless", func(*fixture) {}, nil},
		{"aggregates missed", redo(ethspec.Aggregate, func(*fixture, int) {}), []Rule{Liveness}},
		{"aggregates at the slot's end", redo(ethspec.Aggregate, func(f *fixture, s int) { f.aggregate(s, slotMS, unchanged) }), nil},
		{"aggregates late", redo(ethspec.Aggregate, func(f *fixture, s int) { f.aggregate(s, slotMS+1, unchanged) }), []Rule{Liveness}},
		{"aggregates missed by two who fail after the deadline", redo(ethspec.Aggregate, func(f *fixture, s int) {
			f.fault(1, scenario.Isolate, at(s, deadlineMS+1), at(s, deadlineMS+2))
			f.fault(2, scenario.Isolate, at(s, deadlineMS+1), at(s, deadlineMS+2))
		}), nil},
		{"false sums", spoilt(func(a *electra.AggregateAndProof) { a.Aggregate.Signature = a.SelectionProof }), []Rule{Liveness}},
		{"false proofs", spoilt(func(a *electra.AggregateAndProof) { a.SelectionProof = a.Aggregate.Signature }), []Rule{Liveness}},
		{"too many bits", spoilt(func(a *electra.AggregateAndProof) { a.Aggregate.AggregationBits[0] = 0b101 }), []Rule{Liveness}},
		{"no votes", spoilt(func(a *electra.AggregateAndProof) {
			a.Aggregate.AggregationBits[0], a.Aggregate.Signature = 0b10, phase0.BLSSignature{0xc0}
		}), []Rule{Liveness}},
		{"sync messages late", redo(ethspec.SyncMessage, func(f *fixture, s int) { f.syncMessage(s, vote(s).Head, deadlineMS+1) }), []Rule{Liveness}},
		{"sync messages for an old head", redo(ethspec.SyncMessage, func(f *fixture, s int) { f.syncMessage(s, vote(s-1).Head, 300) }), []Rule{WrongHead}},
		{"a committee left out", func(f *fixture) { f.committees = f.committees[1:] }, []Rule{KeysAndRecord}},
		{"a subnet left out", func(f *fixture) { f.committees = f.committees[:len(f.committees)-1] }, []Rule{KeysAndRecord}},
		{"a false selection", func(f *fixture) { f.selections[0].Proof = f.selections[1].Proof }, []Rule{KeysAndRecord}},
		{"no registrations", func(f *fixture) { f.extras = f.extras[2:] }, []Rule{Liveness}},
		{"a registration for another", func(f *fixture) { f.register(1, duty.Address{1}) }, []Rule{WrongBlock}},
		{"a block that pays another", func(f *fixture) { f.blocks[3].FeeRecipient[1]++ }, []Rule{WrongBlock}},
		{"other graffiti", func(f *fixture) { f.blocks[3].Graffiti[0]++ }, []Rule{WrongBlock}},
		{"a Byzantine leader's graffiti", func(f *fixture) { f.blocks[3].Graffiti[0]++; f.lie(1) }, nil},
		{"blocks without their blobs", func(f *fixture) { f.blocks[3].Flaw, f.blocks[4].Flaw = "x", "x" }, []Rule{Liveness}},
		{"signing under an unknown fork", func(f *fixture) { f.scenario.UnknownForkEpoch = 1 }, []Rule{BlindSigning}},
		{"signing under the old fork", func(f *fixture) {
			f.cluster.Forks = []record.Fork{
				{Fork: ethspec.Fork{Version: f.cluster.ForkVersion}, DeadlineMS: deadlineMS},
				{Fork: ethspec.Fork{Version: duty.Version{9}, Epoch: 11}, DeadlineMS: deadlineMS},
			}
		}, []Rule{Liveness, KeysAndRecord, WrongSignature}},
		{"signing on an optimistic node", func(f *fixture) { f.fault(1, scenario.Optimistic, at(1, 0), at(4, 0)) }, []Rule{BlindSigning}},
		{"a node that has just begun to sync", func(f *fixture) { f.fault(1, scenario.Syncing, at(1, 1), at(4, 0)) }, nil},
	}
	for i, c := range cases {
		cases[i].plant = func(f *fixture) {
			f.addExtras()
			c.plant(f)
		}
	}
	tryEach(t, 4, cases)
}

// One member in eight is selected, so the validator is put into subnets until two have selected it.
func TestOnlyTheSelectedOweAContribution(t *testing.T) {
	f := newFixture(t, 4, 4, 8)
	f.addExtras()
	selected := 0
	for index := uint64(2); selected < 2; index++ {
		f.addToCommittee(ethspec.Contribution, 0, 0, index, 0)
		if ethspec.Selected(f.selections[len(f.selections)-1].Proof, ethspec.SyncSubnetSize) {
			selected++
		}
	}
	if got := f.expect(Liveness).Report.Extras.Contributions; got.Owed-got.Landed != 2 {
		t.Errorf("%+v", got)
	}
}
