package deed

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/codec"
	"github.com/splitkey/splitkey/internal/deposit"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/slashing"
)

// signedSamples returns the same statements at each call: a cluster file with a reshared validator and an
// imported one, and the pending reshare that led to the first. Every statement is signed with these unknown fields in it.
func signedSamples(unknown codec.Unknown) (*Cluster, *Heir) {
	random, network := rand.NewChaCha8([32]byte{}), cluster.Network{GenesisValidatorsRoot: duty.Root{7}, GenesisForkVersion: duty.Version{8}}
	file := &Cluster{Unknown: unknown, Charter: must(Charter{
		Name: "tidewell", Network: network, Withdrawal: duty.Address{1}, FeeRecipient: duty.Address{2}, Graffiti: "hello", Unknown: unknown,
	}.Sign(poolKey, guardianKey))}
	var members Committee
	for id := cluster.OperatorID(1); id <= 5; id++ {
		card := must(Card{
			ID: id, Name: fmt.Sprint("op", id), Network: network, Address: "host:1", Capacity: 300,
			Labels: map[string]string{"region": "eu", "provider": "acme"}, Edition: 6, Unknown: unknown,
		}.Sign(private(id)))
		file.Operators, members = append(file.Operators, card), append(members, card.Member())
	}
	certificate := func(change func(*Record)) (*Certificate, *bls.SecretKey) {
		secret := must(bls.GenerateKey(random))
		r := Record{Terms: file.Charter.Terms(), Ticket: Digest{3}, PublicKey: secret.PublicKey(), Members: members[1:], Transcript: Digest{4}, Unknown: unknown}
		r.Terms.Unknown = unknown
		for _, share := range must(bls.Split(secret, 4, 3, random)) {
			r.Shares = append(r.Shares, share.PublicKey())
		}
		change(&r)
		c := &Certificate{Record: r, Floor: slashing.Floor{Source: 30, Target: 32, Slot: 1024}, Unknown: unknown}
		for _, m := range r.Members {
			c.Receipts = append(c.Receipts, Sign(private(m.ID), r.Digest()))
		}
		file.Validators = append(file.Validators, c)
		return c, secret
	}
	reshared, _ := certificate(func(r *Record) {
		r.Generation, r.Former, r.Credentials, r.Gwei = 2, members[:4], deposit.Credentials{0: 1, 12: 1}, 32e9
	})
	for _, m := range reshared.Former {
		r := Release{From: m.ID, Ceiling: slashing.Floor{Source: 29, Target: 31, Slot: 992}, Unknown: unknown}
		r.Signature = Sign(private(m.ID), r.Digest(reshared.Digest()))
		reshared.Releases = append(reshared.Releases, r)
	}
	imported, whole := certificate(func(*Record) {})
	imported.Owner = must(whole.Prove(imported.owned(), random))
	reshared.Seal(poolKey, guardianKey)
	imported.Seal(poolKey, guardianKey)
	file.Sign(poolKey)
	heir := &Heir{Record: reshared.Record, Receipts: reshared.Receipts, Unknown: unknown}
	heir.Signature = Sign(guardianKey, heir.digest())
	return file, heir
}

func TestSamplesAreReadAndTheirSignaturesHold(t *testing.T) {
	file, heir := signedSamples("")
	for i, err := range []error{
		samples.CheckText(t, operatorRecordFormat, file.Operators[0]).Verify(),
		samples.CheckText(t, poolDefinitionFormat, file.Charter).Verify(),
		samples.CheckText(t, clusterFormat, *file).Verify(func() {}),
		samples.Check(t, certificateFormat, *file.Validators[0]).Verify(),
		samples.Check(t, pendingReshareFormat, *heir).Verify(),
		samples.Check(t, recordFormat, heir.Record).CheckReceipts(heir.Receipts),
	} {
		if err != nil {
			t.Errorf("sample %d: %v", i, err)
		}
	}
	samples.CheckFilled(t, handoverFormat)
	samples.CheckFilled(t, importWatermarkFormat)
}

// Another program must be able to check a signature from docs/formats.md alone.
func TestASignatureCoversTheRecordWithItsSignatureZeroed(t *testing.T) {
	file, _ := signedSamples(samples.LaterField)
	card := file.Operators[0]
	digest := sha256.Sum256(bytes.Replace(operatorRecordFormat.Encode(&card), card.Signature[:], make([]byte, ed25519.SignatureSize), 1))
	if !ed25519.Verify(card.Identity[:], digest[:], card.Signature[:]) {
		t.Error("the signature covers other bytes")
	}
}

func TestSignaturesOverUnknownFieldsSurviveThisRelease(t *testing.T) {
	written, heir := signedSamples(samples.LaterField)
	stored := samples.Same(t, "cluster-file-of-a-later-release.json", clusterFormat.EncodeText(written))
	passedOn := must(clusterFormat.Decode(clusterFormat.Encode(must(clusterFormat.DecodeText(stored)))))
	if err := passedOn.Verify(func() {}); err != nil {
		t.Error(err)
	}
	if heir = must(pendingReshareFormat.Decode(pendingReshareFormat.Encode(heir))); heir.Verify() != nil {
		t.Error(heir.Verify())
	}

	// Each statement's own signature covers its unknown fields, so nobody can strip them.
	c := passedOn.Validators[0]
	for i, statement := range []struct {
		unknown *codec.Unknown
		verify  func() error
	}{
		{&passedOn.Unknown, func() error { return passedOn.Verify(func() {}) }},
		{&passedOn.Charter.Unknown, func() error { return passedOn.Charter.Verify() }},
		{&passedOn.Operators[0].Unknown, func() error { return passedOn.Operators[0].Verify() }},
		{&c.Unknown, c.Verify},
		{&c.Record.Unknown, func() error { return c.CheckReceipts(c.Receipts) }},
		{&c.Terms.Unknown, func() error { return c.CheckReceipts(c.Receipts) }},
		{&c.Releases[0].Unknown, c.checkReleases},
		{&heir.Unknown, heir.Verify},
	} {
		if *statement.unknown = ""; statement.verify() == nil {
			t.Errorf("statement %d holds without its unknown field", i)
		}
		*statement.unknown = samples.LaterField
	}
}
