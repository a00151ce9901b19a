package duty

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/OffchainLabs/go-bitfield"
	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	blinded "github.com/attestantio/go-eth2-client/api/v1/electra"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

var (
	mainnet = &Chain{
		Genesis: time.Unix(1000, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 32, Deadline: 8 * time.Second, ProposalDeadline: 4 * time.Second,
		AggregatorsPerCommittee: 16, AggregatorsPerSyncSubnet: 16, SyncCommitteeSize: 512,
	}
	aggregator  = Duty{Kind: KindAggregate, Slot: 100, Validator: 7, CommitteeIndex: 1, CommitteeLength: 3}
	contributor = Duty{Kind: KindContribution, Slot: 100, Validator: 7, CommitteeIndex: 2}
)

func aggregateWith(committees, bits byte) (Aggregate, error) {
	return NewAggregate(Fulu, &electra.AggregateAndProof{AggregatorIndex: 7, SelectionProof: [96]byte{8}, Aggregate: &electra.Attestation{
		Data: vote.spec(), AggregationBits: bitfield.Bitlist{bits}, CommitteeBits: bitfield.Bitvector64{committees, 0, 0, 0, 0, 0, 0, 0},
	}})
}

func contributionWith(bits byte) (Contribution, error) {
	return NewContribution(&altair.ContributionAndProof{AggregatorIndex: 7, SelectionProof: [96]byte{8}, Contribution: &altair.SyncCommitteeContribution{
		Slot: 100, SubcommitteeIndex: 2, AggregationBits: append(make([]byte, 15), bits),
	}})
}

func blindedBlock() *BlindedBlock {
	return must(NewBlindedBlock(&blinded.BlindedBeaconBlock{Slot: 100, ProposerIndex: 7, Body: &blinded.BlindedBeaconBlockBody{RANDAOReveal: [96]byte{8}}}))
}

// laterMessages has one of each kind that cannot be slashed, and the duty that it is for.
func laterMessages() map[Message]Duty {
	register := aggregator.As(KindRegistration)
	return map[Message]Duty{
		Selection{100}:                                  aggregator.As(KindSelection),
		Selection{102}:                                  aggregator.As(KindEarlySelection),
		must(aggregateWith(0b10, 0b1101)):               aggregator,
		SyncMessage{100, Root{1}}:                       contributor.As(KindSyncMessage),
		SyncSelection{100, 2}:                           contributor.As(KindSyncSelection),
		must(contributionWith(1)):                       contributor,
		register.OnlyMessage(mainnet, ProposerConfig{}): register,
	}
}

func TestALaterMessageIsOnlyForItsOwnDuty(t *testing.T) {
	for m, d := range laterMessages() {
		checkVerdict(t, m, m.Check(mainnet, d), "")
		checkVerdict(t, m, m.Check(mainnet, d.As(KindAttestation)), "kind")
		if got, err := ParseMessage(d.Kind, m.Bytes()); got != m {
			t.Errorf("%+v came back as %+v, %v", m, got, err)
		}
		if d.Slot += registrationEpochs * 32; m.Check(mainnet, d) == nil {
			t.Errorf("%+v passed for another slot", m)
		}
	}
	for want, c := range map[string]struct {
		m Message
		d Duty
	}{
		"committee is": {must(aggregateWith(0b100, 0b1101)), aggregator},
		"length":       {must(aggregateWith(0b10, 0b101)), aggregator},
		"aggregator":   {must(aggregateWith(0b10, 0b1101)), Duty{Kind: KindAggregate, Slot: 100}},
		"subnet":       {must(contributionWith(1)), Duty{Kind: KindContribution, Slot: 100, Validator: 7}},
	} {
		checkVerdict(t, c.m, c.m.Check(mainnet, c.d), want)
	}
}

func TestASumMustHoldVotesAndOurProof(t *testing.T) {
	_, err := aggregateWith(0b11, 0b1101)
	checkVerdict(t, "two committees", err, "just one")
	_, err = aggregateWith(0b10, 0b1000)
	checkVerdict(t, "no votes", err, "votes")
	_, err = contributionWith(0)
	checkVerdict(t, "no messages", err, "no message")
	for v, d := range map[Value]Duty{must(aggregateWith(0b10, 0b1101)): aggregator, must(contributionWith(1)): contributor} {
		checkVerdict(t, v, v.Fits(View{Query: chain.NewQuery(d, ProposerConfig{}, tbls.Signature{8}, Root{5})}), "")
		checkVerdict(t, v, v.Fits(View{Query: chain.NewQuery(d, ProposerConfig{}, tbls.Signature{9}, Root{5})}), "selection proof")
	}
}

func TestEachKindHasItsWindowOnARealChain(t *testing.T) {
	for kind, want := range map[Kind][2]time.Duration{
		KindRandaoReveal: {0, 4}, KindProposal: {0, 4}, KindAttestation: {0, 8}, KindSyncMessage: {0, 8},
		KindSelection: {8, 12}, KindAggregate: {8, 12}, KindSyncSelection: {8, 12}, KindContribution: {8, 12},
		KindEarlySelection: {10, 12}, KindRegistration: {10, 12},
	} {
		opens, due := mainnet.Window(kind, 100)
		if got := [2]time.Duration{opens.Sub(mainnet.Start(100)) / time.Second, due.Sub(mainnet.Start(100)) / time.Second}; got != want {
			t.Errorf("%v: seconds %d, want %d", kind, got, want)
		}
		if !mainnet.InWindow(kind, 100, due.Add(-1)) || mainnet.InWindow(kind, 100, due) {
			t.Errorf("%v: the window does not end when it is due", kind)
		}
	}
}

func TestAboutSixteenOfACommitteeAreSelected(t *testing.T) {
	for d, oneIn := range map[Duty]int{{Kind: KindAggregate, CommitteeLength: 480}: 30, {Kind: KindAggregate, CommitteeLength: 31}: 1, contributor: 8} {
		selected := 0
		for i := range 1200 * oneIn {
			if mainnet.Selects(d, tbls.Signature{byte(i), byte(i >> 8)}) {
				selected++
			}
		}
		if selected < 1100 || selected > 1300 || chain.Selects(d, tbls.Signature{}) {
			t.Errorf("%+v: %d were selected, want about 1200, and none on a chain without aggregators", d, selected)
		}
	}
}

func TestTheAgenda(t *testing.T) {
	issued := []Duty{aggregator.As(KindAttestation), {Kind: KindSyncMessage, Slot: 100, Subnets: 0b0100}}
	ahead := []Duty{{Kind: KindAttestation, Slot: 102}, {Kind: KindProposal, Slot: 102}}
	var got []string
	for _, d := range mainnet.Agenda(issued, ahead, func(Duty) bool { return true }) {
		if got = append(got, d.Kind.String()); d.Slot != 100 {
			t.Errorf("%+v is not for the slot", d)
		}
	}
	if want := "attestation,selection,aggregate,registration,sync message,sync selection,contribution,early selection"; strings.Join(got, ",") != want {
		t.Errorf("got %q", got)
	}
	if plain := chain.Agenda(issued, ahead, func(Duty) bool { return false }); !slices.Equal(plain, issued) {
		t.Errorf("with no aggregators and no builder: %+v", plain)
	}
}

func TestARegistrationIsWhatBuildersExpect(t *testing.T) {
	proposer := Preferences{}.For(tbls.PublicKey{1, 47: 2}, PolicyChange{Policy: Policy{FeeRecipient: Address{3}}}, 0)
	at := func(s Slot) Registration {
		return Duty{Kind: KindRegistration, Slot: s}.OnlyMessage(mainnet, proposer).(Registration)
	}
	if at(512) != at(1023) || at(1024).Timestamp != 1000+1024*12 {
		t.Errorf("the timestamp does not hold for 16 epochs: %+v, %+v, %+v", at(512), at(1023), at(1024))
	}
	var theirs apiv1.ValidatorRegistration
	noError(t, json.Unmarshal(must(json.Marshal(at(600))), &theirs))
	if at(600).Root() != must(theirs.HashTreeRoot()) || theirs.GasLimit != 60_000_000 || theirs.FeeRecipient[0] != 3 {
		t.Errorf("%+v is not %+v", at(600), theirs)
	}
	c := &Chain{GenesisValidatorsRoot: Root{1}}
	c.SetForks([]Fork{{Name: Fulu, Version: Version{6}}})
	const onMainnet = "0x00000001f5a5fd42d16a20302798ef6ed309979b43003d2320d9f0e8ea9831a9"
	if got := c.domain(KindRegistration, 5); got.String() != onMainnet {
		t.Errorf("the builder domain is %v", got)
	}
}

func TestAChangeOfPolicyIsRegisteredAtOnceAndPausesTheBuilders(t *testing.T) {
	change := PolicyChange{From: 19, Policy: Policy{FeeRecipient: Address{4}, Builder: true}}
	d := Duty{Kind: KindRegistration, Slot: mainnet.FirstSlot(19) + 3}
	before := d.OnlyMessage(mainnet, ProposerConfig{}).(Registration)
	after := d.OnlyMessage(mainnet, Preferences{}.For(tbls.PublicKey{}, change, 19)).(Registration)
	noError(t, after.Check(mainnet, d))
	if after.Timestamp <= before.Timestamp {
		t.Errorf("a relay would pass over %+v, after %+v", after, before)
	}
	after.Timestamp++
	checkVerdict(t, "a timestamp after the epoch's start", after.Check(mainnet, d), "timestamp")
	for epoch, want := range map[Epoch]bool{19: false, 20: false, 21: true} {
		if got := (Preferences{}).For(tbls.PublicKey{}, change, epoch).Builder; got != want {
			t.Errorf("epoch %d takes a builder's block: %v", epoch, got)
		}
	}
}

func TestGraffiti(t *testing.T) {
	var g Graffiti
	checkVerdict(t, "33 bytes", g.UnmarshalText(make([]byte, 33)), "shorten")
	noError(t, g.UnmarshalText([]byte("all")))
	p := Preferences{Graffiti: &g, GraffitiOf: map[tbls.PublicKey]Graffiti{{1}: {'1'}}}
	for key, want := range map[tbls.PublicKey]string{{1}: "1", {2}: "all"} {
		if got := must(chain.NewQuery(Duty{Kind: KindProposal}, p.For(key, PolicyChange{}, 0), tbls.Signature{}, Root{}).Graffiti.MarshalText()); string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestABlindedBlockFitsOnlyWithABuilder(t *testing.T) {
	v := must(ParseBody(KindProposal, blindedBlock().Bytes()))
	if v.Message().Root() != must(blindedBlock().Spec().HashTreeRoot()) {
		t.Error("the header's root is not the block's")
	}
	for want, q := range map[string]Query{
		"":         {Slot: 100, Proposer: 7, RandaoReveal: tbls.Signature{8}, Builder: true, FeeRecipient: Address{1}},
		"builder":  {Slot: 100, Proposer: 7, RandaoReveal: tbls.Signature{8}},
		"RANDAO":   {Slot: 100, Proposer: 7, Builder: true},
		"proposer": {Slot: 100, RandaoReveal: tbls.Signature{8}, Builder: true},
	} {
		checkVerdict(t, q, v.Fits(View{Query: q}), want)
		checkVerdict(t, q, v.Outline().Fits(View{Query: q}), want)
	}
}

func TestBlobsMustMatchTheirCommitmentsAndFitTheLinks(t *testing.T) {
	view := View{Query: Query{Slot: 100, Proposer: 7, FeeRecipient: Address{9}, RandaoReveal: tbls.Signature{8}}}
	for _, c := range []struct {
		payload, commitments, blobs, proofs int
		fork, want                          string
	}{
		{10<<20 - 2000, 44, 44, 44 * 128, Fulu, ""},
		{10<<20 - 2000, 46, 46, 46 * 128, Fulu, "links"},
		{1, 2, 1, 256, Fulu, "blobs"},
		{1, 2, 3, 256, Fulu, "blobs"},
		{1, 2, 2, 2, Fulu, "proofs"},
		{1, 2, 2, 2, Electra, ""},
		{1, 2, 2, 256, Electra, "proofs"},
	} {
		full := contents(make(bellatrix.Transaction, c.payload))
		full.Block.Body.BlobKZGCommitments = make([]deneb.KZGCommitment, c.commitments)
		full.Blobs, full.KZGProofs = make([]deneb.Blob, c.blobs), make([]deneb.KZGProof, c.proofs)
		v, err := ParseBody(KindProposal, must(full.MarshalSSZ()))
		if view.Fork = c.fork; err == nil {
			err = v.Fits(view)
		}
		checkVerdict(t, c, err, c.want)
	}
}

// sent returns what a real validator client sent in a captured exchange.
func sent[T any](t *testing.T, name string) []T {
	var exchange struct{ Req []T }
	noError(t, json.Unmarshal(captured(t, "exchanges/POST_eth_"+name+".json"), &exchange))
	return exchange.Req
}

func TestSignaturesOfARealValidatorClient(t *testing.T) {
	c, keys := capturedChain(t)
	verified := map[Kind]bool{}
	verify := func(v ValidatorIndex, m Message, signature phase0.BLSSignature) {
		root := c.SigningRoot(m)
		if verified[m.Kind()] = true; !tbls.Verify(keys[v], tbls.Hash(root[:]), tbls.Signature(signature)) {
			t.Errorf("the real signature on a %v does not verify", m.Kind())
		}
	}
	for _, signed := range sent[electra.SignedAggregateAndProof](t, "v2_validator_aggregate_and_proofs") {
		a := must(NewAggregate(Fulu, signed.Message))
		verify(a.Aggregator, a, signed.Signature)
		verify(a.Aggregator, Selection{a.Data.Slot}, a.Spec().SelectionProof)
		noError(t, a.Check(c, Duty{Kind: KindAggregate, Slot: 21, Validator: 58, CommitteeLength: 2}))
	}
	for _, signed := range sent[altair.SyncCommitteeMessage](t, "v1_beacon_pool_sync_committees") {
		verify(ValidatorIndex(signed.ValidatorIndex), SyncMessage{Slot(signed.Slot), Root(signed.BeaconBlockRoot)}, signed.Signature)
	}
	for _, signed := range sent[altair.SignedContributionAndProof](t, "v1_validator_contribution_and_proofs") {
		sum := must(NewContribution(signed.Message))
		verify(sum.Aggregator, sum, signed.Signature)
		verify(sum.Aggregator, SyncSelection{sum.Data.Slot, sum.Subnet}, sum.Spec().SelectionProof)
		if !mainnet.Selects(contributor, sum.Proof) {
			t.Error("a real aggregator is not selected")
		}
	}
	if len(verified) != 5 {
		t.Errorf("only %v were checked", verified)
	}
}
