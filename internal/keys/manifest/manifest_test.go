package manifest

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func private(seed cluster.OperatorID) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(seed)))
}

var hotKey, guardianKey = private(100), private(101)

func expect(t *testing.T, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestVerifyAResharing(t *testing.T) {
	type C = *Certificate
	handover := func(c C, s Sharing, from cluster.OperatorID) Handover {
		if c.OfOldLog {
			return s.SignOldHandover(from, private(from), c.LowWatermark)
		}
		return s.SignHandover(from, private(from), c.LowWatermark)
	}
	for i, c := range []struct {
		want   string
		change func(C)
	}{
		{"", func(c C) { c.Receipts[0], c.Handovers = Signature{}, c.Handovers[1:] }},
		{"did not sign this sharing", func(c C) { c.Pool[0]++ }},
		{"2 members have not signed", func(c C) { clear(c.Receipts[2:]) }},
		{"two seats", func(c C) { c.Members = Committee{c.Members[1], c.Members[1], c.Members[2], c.Members[3]} }},
		{"only 2 of its 4", func(c C) { c.Handovers = c.Handovers[:2] }},
		{"two handovers", func(c C) { c.Handovers = []Handover{c.Handovers[0], c.Handovers[1], c.Handovers[1]} }},
		{"did not hand it over", func(c C) { c.LowWatermark.Source-- }},
		{"did not hand it over", func(c C) { c.LowWatermark.Target++ }},
		{"did not hand it over", func(c C) { c.Handovers[0] = handover(c, c.Sharing, 5) }},
		{"did not hand it over", func(c C) {
			toOthers := c.Sharing
			toOthers.Members = c.Former
			c.Handovers[0] = handover(c, toOthers, 1)
		}},
		{"did not hand it over", func(c C) {
			earlier := c.Sharing
			earlier.Generation--
			c.Handovers[0] = handover(c, earlier, 1)
		}},
		{"did not hand it over", func(c C) { c.OfOldLog, c.History = !c.OfOldLog, duty.Watermark{} }},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			for _, certificate := range []C{signedSamples("").reshared, new(onTheLane(*signedSamples("").reshared))} {
				c.change(certificate)
				expect(t, certificate.Verify(), c.want)
			}
		})
	}
}

func TestOnlyAnOldHandoverServesAnotherSharingOfTheSameMembers(t *testing.T) {
	old := signedSamples("").reshared
	c := onTheLane(*old)
	another := old.Sharing
	another.Transcript[0]++
	old.Handovers[0] = another.SignOldHandover(1, private(1), old.LowWatermark)
	c.Handovers[0] = another.SignHandover(1, private(1), c.LowWatermark)
	expect(t, old.Verify(), "")
	expect(t, c.Verify(), "did not hand it over")
}

func TestWhichCertificatesNeedReceipts(t *testing.T) {
	history := duty.Watermark{Source: 1, Target: 2, Slot: 3}
	signed := signedSamples("")
	reshared := onTheLane(*signed.reshared)
	reshared.Receipts, signed.reshared.Receipts = nil, nil
	created := signed.imported.Sharing
	created.Gwei = 32e9
	short := signed.imported.Sharing
	short.Shares = short.Shares[1:]
	for i, c := range []struct {
		want        string
		certificate Certificate
	}{
		{"", reshared},
		{"0 receipts", *signed.reshared},
		{"", Certificate{Sharing: signed.imported.Sharing, LowWatermark: history, History: history}},
		{"is not its history", Certificate{Sharing: signed.imported.Sharing, History: history}},
		{"two versions", Certificate{Sharing: signed.imported.Sharing, Owner: signed.imported.Owner}},
		{"3 share keys", Certificate{Sharing: short}},
		{"0 receipts", Certificate{Sharing: created}},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) { expect(t, c.certificate.Verify(), c.want) })
	}
}

func TestSharesSignOverBothTheWatermarkAndTheHistory(t *testing.T) {
	c := onTheLane(*signedSamples("").reshared)
	if got, want := c.Validator(0).LowWatermark, (duty.Watermark{Source: 30, Target: 40, Slot: 1024}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestVerifyAnImport(t *testing.T) {
	for want, change := range map[string]func(*Certificate){
		"owner did not choose":      func(c *Certificate) { c.LowWatermark.Source-- },
		"2 members have not signed": func(c *Certificate) { clear(c.Receipts[:2]) },
		"":                          func(c *Certificate) { clear(c.Receipts[:1]) },
		"no former members":         func(c *Certificate) { c.Handovers = make([]Handover, 1) },
	} {
		certificate := signedSamples("").imported
		change(certificate)
		expect(t, certificate.Verify(), want)
	}
}

func TestVerifyADefinition(t *testing.T) {
	type D = *PoolDefinition
	for want, change := range map[string]func(D){
		"burn the stake":             func(d D) { d.Withdrawal = duty.Address{} },
		"burn the fees":              func(d D) { d.Policy.FeeRecipient = duty.Address{} },
		"differ from the hot key":    func(d D) { d.Guardian.Keys[0] = KeyOf(hotKey) },
		"twice":                      func(d D) { d.Guardian = Guardian{2, []Key{{1}, {1}}} },
		"is impossible":              func(d D) { d.Guardian.Threshold = 2 },
		"does not lie between":       func(d D) { d.Delay = -1 },
		"slot length":                func(d D) { d.ChainSpec.SlotMS = 0 },
		"not as its operator signed": func(d D) { d.Operators[0].Address = "thief:1" },
		"lists an operator twice":    func(d D) { d.Operators[4] = d.Operators[0] },
		"name, id or identity":       func(d D) { d.Operators[4] = must(d.Operators[0].Sign(private(9))) },
		"on another network":         func(d D) { d.Network.GenesisValidatorsRoot[0]++ },
		"not admitted operator 9":    func(d D) { d.Witnesses[0] = 9 },
		"":                           func(d D) { d.ChainSpec.GenesisTime, d.Witnesses = 0, nil },
	} {
		definition := signedSamples("").definition
		change(&definition)
		_, err := definition.Sign(hotKey)
		expect(t, err, want)
	}
	altered := signedSamples("").definition
	altered.Withdrawal[0]++
	expect(t, altered.Verify(), "definition is not as")
}

func TestAProofCountsOnlyForItsPlaceEntryAndEpoch(t *testing.T) {
	shares := must(tbls.Split(must(tbls.GenerateKey(rand.Reader)), 4, 3, rand.Reader))
	var s Sharing
	for _, share := range shares {
		s.Shares = append(s.Shares, share.PublicKey())
	}
	entry := Digest{1}
	proofs := []tbls.Signature{
		s.ProveShare(shares[0], entry, 7),
		s.ProveShare(shares[0], entry, 7),
		s.ProveShare(shares[2], entry, 6),
		s.ProveShare(shares[3], Digest{2}, 7),
	}
	if got := s.CountProofs(proofs, entry, 7); got != 1 || s.CountProofs(proofs[:1], entry, 7) != 0 {
		t.Errorf("%d proofs count", got)
	}
}

func TestAForeignFileIsNamed(t *testing.T) {
	for data, want := range map[string]string{
		`[]`: "no operator record",
		`{"splitkey": "operator's card", "version": 1}`:                "written by an older build",
		`{"splitkey_format": "cluster file", "version": 1}`:            `its kind is "cluster file"`,
		`{"splitkey_format": "operator record", "version": 2, "x": 1}`: "version 2",
		`{"splitkey_format": "operator record", "version": 1, "x": 1}`: "damaged",
	} {
		if _, err := OperatorRecordFormat.DecodeText([]byte(data)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", data, err, want)
		}
	}
}

// In a DKG, the id 0 stands for the dealer of an import.
func TestNoOperatorHasTheIDZero(t *testing.T) {
	signed := signedSamples("")
	members := signed.reshared.Members
	members[0].ID = 0
	if members.Check() == nil {
		t.Error("a committee has a member with the id 0")
	}
	record := signed.definition.Operators[0]
	record.ID = 0
	record.Signature = Sign(private(1), record.digest())
	if record.Verify() == nil {
		t.Error("an operator record has the id 0")
	}
}
