package duty

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

const gloasEpoch = 10

// forking returns a chain with Ethereum's times, which has Gloas from gloasEpoch on.
func forking() *Chain {
	c := NewChain(Network{}, ethereumSpec(1000, Version{3}))
	c.SetForks([]Fork{{Fulu, Version{6}, 0}, {Gloas, Version{7}, gloasEpoch}})
	return c
}

func gloasVector(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(vectors.Dir(t, "gloas"), name))
	noError(t, err)
	return data
}

func TestGloasRootsAreLodestars(t *testing.T) {
	var samples map[string]struct{ SSZ, Root string }
	noError(t, json.Unmarshal(gloasVector(t, "roots.json"), &samples))
	parseAs := func(k Kind) func([]byte) Root {
		return func(ssz []byte) Root {
			m, err := ParseMessage(k, ssz)
			noError(t, err)
			if !bytes.Equal(m.Bytes(), ssz) {
				t.Errorf("a %v is not written as it was read", k)
			}
			return m.Root()
		}
	}
	rootOf := map[string]func([]byte) Root{
		"PayloadAttestationData": parseAs(KindPayloadAttestation),
		"ProposerPreferences":    parseAs(KindProposerPreferences),
		"BuilderRequestAuth":     parseAs(KindBuilderAuth),
		"BeaconBlock":            func(ssz []byte) Root { return must(ParseBidBlock(ssz)).Message().Root() },
		"AggregateAndProof": func(ssz []byte) Root {
			// The sample spans several committees, which ParseValue refuses.
			var a electra.AggregateAndProof
			noError(t, a.UnmarshalSSZ(ssz))
			return must(rulesOf(Gloas).aggregateRoot(&a))
		},
		"ExecutionPayloadBid": func(ssz []byte) Root {
			var bid gloas.ExecutionPayloadBid
			noError(t, bid.UnmarshalSSZ(ssz))
			return must(bid.HashTreeRoot())
		},
		"ExecutionPayloadEnvelope": func(ssz []byte) Root {
			var e gloas.ExecutionPayloadEnvelope
			noError(t, e.UnmarshalSSZ(ssz))
			return must(ParseEnvelope(must(NewEnvelope(&e, nil, nil)).Bytes())).Message().Root()
		},
	}
	if len(samples) != len(rootOf) {
		t.Fatalf("there are %d samples, and we know %d", len(samples), len(rootOf))
	}
	for name, sample := range samples {
		if got := rootOf[name](must(hex.DecodeString(sample.SSZ))); got.String() != "0x"+sample.Root {
			t.Errorf("%s has the root %v, not 0x%s", name, got, sample.Root)
		}
	}
}

// signedIn returns the messages of a recorded request, by their signatures.
func signedIn(t *testing.T, kind string, request []byte) map[tbls.Signature]Message {
	messages := map[tbls.Signature]Message{}
	if kind == "attestation" {
		var list []struct {
			Data      Attestation
			Signature tbls.Signature
		}
		noError(t, json.Unmarshal(request, &list))
		for _, a := range list {
			messages[a.Signature] = a.Data
		}
		return messages
	}
	layout := map[string]struct {
		kind           Kind
		offset, length int // of the message in an item, which ends with the signature
	}{
		"payload_attestation":  {KindPayloadAttestation, 8, 42},
		"proposer_preferences": {KindProposerPreferences, 0, 76},
	}[kind]
	end := layout.offset + layout.length
	for item := range slices.Chunk(request, end+len(tbls.Signature{})) {
		messages[tbls.Signature(item[end:])] = must(ParseMessage(layout.kind, item[layout.offset:end]))
	}
	return messages
}

func TestGloasSigningRootsAreThoseThatPrysmSigned(t *testing.T) {
	var genesis struct{ Data Network }
	noError(t, json.Unmarshal(gloasVector(t, "signed/genesis.json"), &genesis))
	c := NewChain(genesis.Data, ethereumSpec(1, Version{}))
	c.SetForks([]Fork{{Fulu, Version{0x20, 0, 0, 0x95}, 0}, {Gloas, Version{0x20, 0, 0, 0x96}, 2}})
	var expected []struct {
		File, Kind  string
		Domain      Root
		ObjectRoot  Root `json:"object_root"`
		SigningRoot Root `json:"signing_root"`
		Pubkey      tbls.PublicKey
		Signature   tbls.Signature
	}
	noError(t, json.Unmarshal(gloasVector(t, "signed/expected_roots.json"), &expected))
	if len(expected) < 11 {
		t.Fatalf("only %d signatures", len(expected))
	}
	for _, want := range expected {
		m := signedIn(t, want.Kind, gloasVector(t, "signed/"+want.File))[want.Signature]
		if m == nil {
			t.Fatalf("%s lacks the signature", want.File)
		}
		root := c.SigningRoot(m)
		if m.Root() != want.ObjectRoot || c.domain(m.Kind(), m.SignedIn(c)) != want.Domain || root != want.SigningRoot {
			t.Errorf("%s: %+v has the root %v and the signing root %v", want.File, m, m.Root(), root)
		}
		if !tbls.Verify(want.Pubkey, tbls.Hash(root[:]), want.Signature) {
			t.Errorf("%s: the signature is not on our root", want.File)
		}
	}
}

func TestTimesChangeAtTheFork(t *testing.T) {
	c := forking()
	first := c.FirstSlot(gloasEpoch)
	for _, want := range []struct {
		kind       Kind
		slot       Slot
		opens, due time.Duration // in ms
	}{
		{KindProposal, first - 1, 0, 4000}, {KindProposal, first, 0, 3000},
		{KindAttestation, first - 1, 0, 8000}, {KindAttestation, first, 0, 6000},
		{KindSyncMessage, first, 0, 6000},
		{KindAggregate, first - 1, 8000, 12000}, {KindAggregate, first, 6000, 12000},
		{KindContribution, first, 6000, 12000},
		{KindEnvelope, first, 0, 6000},
		{KindPayloadAttestation, first, 6000, 12000},
		{KindProposerPreferences, first - 1, 10000, 12000}, {KindProposerPreferences, first, 9000, 12000},
	} {
		opens, due := c.Window(want.kind, want.slot)
		into := func(moment time.Time) time.Duration {
			return moment.Sub(c.Start(want.slot)).Round(time.Millisecond) / time.Millisecond
		}
		if into(opens) != want.opens || into(due) != want.due {
			t.Errorf("%+v: the window is from %d to %d ms", want, into(opens), into(due))
		}
	}
	if into := c.BlobsDue(first).Sub(c.Start(first)); into != 9*time.Second {
		t.Errorf("the blobs are due after %v", into)
	}
}

func TestAnAggregateHasTheRootOfItsSlotsFork(t *testing.T) {
	c := forking()
	sample := must(aggregateWith(1, 0b11))
	spec := sample.Spec()
	for _, epoch := range []Epoch{gloasEpoch - 1, gloasEpoch} {
		d := Duty{Kind: KindAggregate, Validator: sample.Aggregator, CommitteeLength: 1}
		d.Slot = c.FirstSlot(epoch)
		vote := Attestation{Slot: d.Slot, Target: Checkpoint{Epoch: epoch}}
		spec.Aggregate.Data = vote.spec()
		roots := map[Root]bool{}
		for _, fork := range []string{Fulu, Gloas} {
			sent := must(NewAggregate(fork, spec))
			received := must(ParseMessage(KindAggregate, sent.Bytes()))
			roots[received.Root()] = true
			err := received.Check(c, d)
			if received != sent || (err == nil) != (fork == c.ForkAt(epoch).Name) {
				t.Errorf("an aggregate of %s in epoch %d: %v", fork, epoch, err)
			}
		}
		if len(roots) != 2 {
			t.Error("both forks give one root")
		}
	}
}

func TestAnIndexOfOneNeedsGloas(t *testing.T) {
	c := forking()
	for _, epoch := range []Epoch{gloasEpoch - 1, gloasEpoch} {
		d := Duty{Kind: KindAttestation, Slot: c.FirstSlot(epoch) + 1}
		for index := range uint64(3) {
			err := Attestation{Slot: d.Slot, Index: index, Target: Checkpoint{Epoch: epoch}}.Check(c, d)
			if valid := index == 0 || index == 1 && epoch == gloasEpoch; (err == nil) != valid {
				t.Errorf("index %d in epoch %d: %v", index, epoch, err)
			}
		}
	}
}

func TestAnotherPayloadStatusIsOnlyHearsay(t *testing.T) {
	c := forking()
	d := Duty{Kind: KindAttestation, Slot: c.FirstSlot(gloasEpoch)}
	own := Attestation{Slot: d.Slot, Head: Root{1}, Target: Checkpoint{gloasEpoch, Root{1}}}
	view := View{Query: c.NewQuery(d, ProposerConfig{}, tbls.Signature{}, Root{}), Own: own}
	view.LacksFirstBlock = true
	view.Parent = own.Head
	other := own
	other.Index = 1
	if err := other.Fits(view); err != nil || view.FirstHand(other) {
		t.Errorf("a payload that our node lacks: %v, and first hand %v", err, view.FirstHand(other))
	}
	view.Own = other
	if view.CommonVote() != own {
		t.Errorf("the common vote is %+v", view.CommonVote())
	}
}

func TestAMemberWithThePayloadNeverVotesItAbsentOnItsOwn(t *testing.T) {
	empty := PayloadAttestation{Block: Root{1}, Slot: 5}
	bare := PayloadAttestation{Block: Root{1}, Slot: 5, PayloadPresent: true}
	full := PayloadAttestation{Block: Root{1}, Slot: 5, PayloadPresent: true, BlobsAvailable: true}
	for own, want := range map[Value][]Value{nil: nil, empty: {empty}, bare: {bare}, full: {full}} {
		for _, vote := range []Value{empty, bare, full, PayloadAttestation{Block: Root{2}, Slot: 5}} {
			if got := (View{Own: own}).FirstHand(vote); got != slices.Contains(want, vote) {
				t.Errorf("our node says %+v, and %+v is first hand: %v", own, vote, got)
			}
		}
	}
}

func TestRegistrationEndsAndPreferencesBeginAnEpochBeforeTheFork(t *testing.T) {
	c := forking()
	first := c.FirstSlot(gloasEpoch)
	has := func(agenda []Duty, k Kind) bool {
		return slices.ContainsFunc(agenda, func(d Duty) bool { return d.Kind == k })
	}
	for slot, isGloas := range map[Slot]bool{first - 1: false, first: true} {
		attester := []Duty{{Kind: KindAttestation, Slot: slot}}
		if has(c.Agenda(attester, nil, func(Duty) bool { return true }), KindRegistration) == isGloas {
			t.Errorf("slot %d: wrong about the registration", slot)
		}
		ahead := c.Preparations(Duty{Kind: KindProposal, Slot: slot}, slot-32, 1)
		if has(ahead, KindProposerPreferences) != isGloas || has(ahead, KindBuilderAuth) != isGloas {
			t.Errorf("a proposal of slot %d is prepared by %+v", slot, ahead)
		}
	}
}

func TestABuilderAuthNamesTheHostUnderTheGenesisVersion(t *testing.T) {
	key := "0x" + strings.Repeat("ab", 48)
	for url, host := range map[string]string{
		"https://" + key + "@Builder.example.org:8443/x": "builder.example.org",
		"http://[::1]:18550":                             "[::1]",
	} {
		if got := BuilderAuthFor(url, 7); got != (BuilderAuth{host, 7}) || BuilderList(url).Check() != nil {
			t.Errorf("%s: %+v", url, got)
		}
	}
	if BuilderList("https://a.example builder.example").Check() == nil {
		t.Error("a URL with no scheme passed")
	}
	if BuilderList("https://0xab@a.example").Check() == nil {
		t.Error("a URL with a short key passed")
	}
	const onMainnet = "0x0b000001f5a5fd42d16a20302798ef6ed309979b43003d2320d9f0e8ea9831a9"
	c := forking()
	c.GenesisValidatorsRoot = Root{9}
	if got := c.domain(KindBuilderAuth, gloasEpoch); got.String() != onMainnet {
		t.Errorf("the domain is %v", got)
	}
}
