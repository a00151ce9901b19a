package duty

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

var (
	chain = &Chain{Genesis: time.Unix(1000, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 32, Deadline: 4 * time.Second}
	vote  = Attestation{Slot: 100, Head: Root{1}, Source: Checkpoint{2, Root{2}}, Target: Checkpoint{3, Root{3}}}
)

func voteWith(change func(*Attestation)) Attestation {
	a := vote
	change(&a)
	return a
}

// contents is a block of slot 100 by validator 7, whose RANDAO reveal starts with 8 and fee recipient with 9.
func contents(transactions ...bellatrix.Transaction) *fulu.BlockContents {
	return &fulu.BlockContents{Block: &electra.BeaconBlock{Slot: 100, ProposerIndex: 7, Body: &electra.BeaconBlockBody{
		RANDAOReveal:     [96]byte{8},
		ExecutionPayload: &deneb.ExecutionPayload{FeeRecipient: [20]byte{9}, Transactions: transactions},
	}}}
}

func block(t testing.TB, transactions ...bellatrix.Transaction) *Block {
	b, err := NewBlock(contents(transactions...))
	noError(t, err)
	return b
}

// checkVerdict wants no error if want is empty, and else one that holds it.
func checkVerdict(t *testing.T, subject any, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%+v: got %v, want %q", subject, err, want)
	}
}

func TestTheWindowRunsFromTheStartToJustBeforeTheDeadline(t *testing.T) {
	for offset, want := range map[time.Duration]bool{-1: false, 0: true, chain.Deadline - 1: true, chain.Deadline: false, chain.SlotLength: false} {
		for _, slot := range []Slot{0, 100} {
			if at := time.Unix(1000+12*int64(slot), 0).Add(offset); chain.InWindow(KindAttestation, slot, at) != want {
				t.Errorf("%v into slot %d: want %v", offset, slot, want)
			}
		}
	}
	if chain.InWindow(KindAttestation, 1<<53, chain.Genesis) {
		t.Error("a slot whose start overflows to genesis is in its window")
	}
	if chain.EpochOf(95) != 2 || chain.EpochOf(96) != 3 || chain.FirstSlot(3) != 96 {
		t.Error("epoch 3 does not start at slot 96")
	}
}

func TestCheck(t *testing.T) {
	attest, reveal, propose := Duty{Kind: KindAttestation, Slot: 100, Validator: 7, CommitteeIndex: 5}, Duty{Kind: KindRandaoReveal, Slot: 100, Validator: 7}, Duty{Kind: KindProposal, Slot: 100, Validator: 7}
	for _, c := range []struct {
		message Message
		duty    Duty
		want    string
	}{
		{vote, attest, ""},
		{voteWith(func(a *Attestation) { a.Source.Epoch = 0 }), attest, ""},
		{Attestation{Slot: 5}, Duty{Kind: KindAttestation, Slot: 5}, ""}, // in epoch 0, source and target are equal
		{vote, propose, "kind"},
		{voteWith(func(a *Attestation) { a.Slot = 101 }), attest, "slot"},
		{voteWith(func(a *Attestation) { a.Index = 5 }), attest, "index"},
		{voteWith(func(a *Attestation) { a.Source.Epoch = 3 }), attest, "source"},
		{voteWith(func(a *Attestation) { a.Source.Epoch = 4 }), attest, "source"},
		{voteWith(func(a *Attestation) { a.Target.Epoch = 4 }), attest, "target"},
		{voteWith(func(a *Attestation) { a.Source.Epoch, a.Target.Epoch = 0, 0 }), attest, "target"},
		{RandaoReveal{3}, reveal, ""},
		{RandaoReveal{4}, reveal, "epoch"},
		{RandaoReveal{3}, attest, "kind"},
		{Header{Slot: 100, Proposer: 7}, propose, ""},
		{Header{Slot: 99, Proposer: 7}, propose, "slot"},
		{Header{Slot: 100, Proposer: 8}, propose, "proposer"},
		{Header{Slot: 100, Proposer: 7}, reveal, "kind"},
	} {
		checkVerdict(t, c.message, c.message.Check(chain, c.duty), c.want)
	}
}

func TestAnAttestationMustFitInAllButItsHead(t *testing.T) {
	view := View{Query: chain.NewQuery(Duty{Kind: KindAttestation, Slot: 100, Validator: 7, CommitteeIndex: 5}, ProposerConfig{FeeRecipient: Address{9}}, tbls.Signature{8}, Root{})}
	if view.Complete() || vote.Fits(view) == nil || view.Query != (Query{Kind: KindAttestation, Slot: 100}) {
		t.Errorf("%+v must be the same for all validators, and judge nothing yet", view)
	}
	view.Own = vote
	for a, want := range map[Attestation]string{
		voteWith(func(a *Attestation) { a.Head = Root{7} }):        "",
		voteWith(func(a *Attestation) { a.Target.Root = Root{7} }): "target root",
		voteWith(func(a *Attestation) { a.Slot++ }):                "slot",
		voteWith(func(a *Attestation) { a.Index++ }):               "index",
		voteWith(func(a *Attestation) { a.Source.Epoch-- }):        "source",
		voteWith(func(a *Attestation) { a.Source.Root = Root{7} }): "source",
		voteWith(func(a *Attestation) { a.Target.Epoch++ }):        "target",
	} {
		checkVerdict(t, a, a.Fits(view), want)
	}
}

func TestATargetMustBeOursButInAnEpochsFirstSlot(t *testing.T) {
	ours, parent, foreign := Root{0xa}, Root{0xb}, Root{0xc}
	naming := func(target Root) Attestation {
		return voteWith(func(a *Attestation) { a.Head, a.Target.Root = Root{target[0], 1}, target })
	}
	for _, test := range []struct {
		view   View
		target Root
		want   string
	}{
		{View{}, ours, ""},
		{View{}, foreign, "target root"},
		{View{}, Root{}, "target root"}, // a view with no parent lets no zero root through
		{View{LacksFirstBlock: true}, foreign, ""},
		{View{Parent: parent}, ours, ""},
		{View{Parent: parent}, parent, ""},
		{View{Parent: parent}, foreign, "target root"},
	} {
		test.view.Query, test.view.Own = Query{Kind: KindAttestation, Slot: vote.Slot}, naming(ours)
		checkVerdict(t, test, naming(test.target).Fits(test.view), test.want)
	}
}

func TestABlockMustFitTheQuery(t *testing.T) {
	for want, q := range map[string]Query{
		"":              chain.NewQuery(Duty{Kind: KindProposal, Slot: 100, Validator: 7}, ProposerConfig{FeeRecipient: Address{9}}, tbls.Signature{8}, Root{}),
		"slot":          chain.NewQuery(Duty{Kind: KindProposal, Slot: 101, Validator: 7}, ProposerConfig{FeeRecipient: Address{9}}, tbls.Signature{8}, Root{}),
		"proposer":      chain.NewQuery(Duty{Kind: KindProposal, Slot: 100, Validator: 6}, ProposerConfig{FeeRecipient: Address{9}}, tbls.Signature{8}, Root{}),
		"fee recipient": chain.NewQuery(Duty{Kind: KindProposal, Slot: 100, Validator: 7}, ProposerConfig{FeeRecipient: Address{1}}, tbls.Signature{8}, Root{}),
		"RANDAO":        chain.NewQuery(Duty{Kind: KindProposal, Slot: 100, Validator: 7}, ProposerConfig{FeeRecipient: Address{9}}, tbls.Signature{1}, Root{}),
	} {
		checkVerdict(t, q, block(t).Fits(View{Query: q}), want)
		checkVerdict(t, q, block(t).Outline().Fits(View{Query: q}), want)
	}
	if _, err := NewBlock(&fulu.BlockContents{}); err == nil {
		t.Error("contents with no block were accepted")
	}
}

func TestWhatIsWrittenCanBeRead(t *testing.T) {
	for _, m := range []Message{vote, RandaoReveal{3}, Header{100, 7, Root{1}, Root{2}, Root{3}}} {
		if got, err := ParseMessage(m.Kind(), m.Bytes()); got != m {
			t.Errorf("%+v came back as %+v, %v", m, got, err)
		}
		for _, b := range [][]byte{m.Bytes()[1:], append(m.Bytes(), 0)} {
			if _, err := ParseMessage(m.Kind(), b); err == nil {
				t.Errorf("%d bytes passed as %v", len(b), m.Kind())
			}
		}
	}
	for _, v := range []Value{vote, block(t, []byte("pay")).Outline()} {
		if got, err := ParseValue(v.Message().Kind(), v.Bytes()); err != nil || got.Message() != v.Message() {
			t.Errorf("%+v came back as %+v, %v", v, got, err)
		}
	}
}

func FuzzParseMessage(f *testing.F) {
	for _, m := range []Message{vote, RandaoReveal{3}, block(f).Message()} {
		f.Add(uint8(m.Kind()), m.Bytes())
	}
	for m, d := range laterMessages() {
		f.Add(uint8(d.Kind), m.Bytes())
	}
	f.Add(uint8(0), []byte{})
	f.Fuzz(func(t *testing.T, kind uint8, b []byte) {
		allocation.Check(t, b, func() { _, _ = ParseMessage(Kind(kind), b) })
		m, err := ParseMessage(Kind(kind), b)
		if err != nil {
			return
		}
		if m.Kind() != Kind(kind) && Kind(kind) != KindEarlySelection && Kind(kind) != KindEarlyReveal || !bytes.Equal(m.Bytes(), b) {
			t.Errorf("%x was read as %+v", b, m)
		}
		_, _ = chain.SigningRoot(m), m.Check(chain, Duty{Kind: m.Kind(), Slot: 100})
	})
}

func FuzzParseValue(f *testing.F) {
	f.Add(uint8(KindAttestation), vote.Bytes())
	f.Add(uint8(KindRandaoReveal), RandaoReveal{3}.Bytes())
	f.Add(uint8(KindProposal), block(f, []byte("pay"), []byte("swap")).Bytes())
	f.Add(uint8(KindProposal), block(f, make([]bellatrix.Transaction, 1000)...).Bytes())
	f.Add(uint8(KindProposal), blindedBlock().Bytes())
	f.Add(uint8(KindProposal), block(f).Outline().Bytes())
	for m, d := range laterMessages() {
		f.Add(uint8(d.Kind), m.Bytes())
	}
	attested := contents()
	attested.Block.Body.Attestations = []*electra.Attestation{{AggregationBits: []byte{7}, Data: vote.spec()}}
	f.Add(uint8(KindProposal), must(attested.MarshalSSZ()))
	f.Fuzz(func(t *testing.T, kind uint8, b []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		v, err := ParseValue(Kind(kind), b)
		if err != nil {
			v, err = ParseBody(Kind(kind), b)
		}
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > 1<<20+64*uint64(len(b)) {
			t.Errorf("%d bytes made it allocate %d", len(b), used)
		}
		if err != nil {
			return
		}
		again := v.Bytes()
		switch v := v.(type) {
		case *Block:
			again = must(v.Contents().MarshalSSZ())
			if v.Message().Root() != must(v.Contents().Block.HashTreeRoot()) {
				t.Errorf("the outline of %x has another root than the block", b)
			}
		case *BlindedBlock:
			again = must(v.Spec().MarshalSSZTo([]byte(blindedMark)))
		case Aggregate:
			again = must(v.Spec().MarshalSSZ())
		case Contribution:
			again = must(v.Spec().MarshalSSZ())
		}
		if !bytes.Equal(again, b) {
			t.Errorf("%x is a second encoding of %x", b, again)
		}
		_ = v.Fits(View{})
	})
}

func TestABlockThatWouldTakeSecondsToHashIsRefused(t *testing.T) {
	for count, fits := range map[int]bool{maxTransactions: true, maxTransactions + 1: false} {
		encoded := must(contents(slices.Repeat([]bellatrix.Transaction{{1}}, count)...).MarshalSSZ())
		if _, err := ParseBody(KindProposal, encoded); (err == nil) != fits {
			t.Errorf("%d transactions: %v", count, err)
		}
	}
}
