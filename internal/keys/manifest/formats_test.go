package manifest

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

// signedSamples returns the same statements at each call: a cluster file with a reshared validator and an
// imported one, and the pending reshare that led to the first. Every statement is signed with these unknown fields in it.
func signedSamples(unknown codec.Unknown) (*ClusterFile, *PendingReshare) {
	random, network := rand.NewChaCha8([32]byte{}), duty.Network{GenesisValidatorsRoot: duty.Root{7}, GenesisForkVersion: duty.Version{8}}
	file := &ClusterFile{Unknown: unknown, Definition: must(PoolDefinition{
		Name: "tidewell", Network: network, Withdrawal: duty.Address{1}, FeeRecipient: duty.Address{2}, Graffiti: "hello", Unknown: unknown,
	}.Sign(poolKey, guardianKey))}
	var members Committee
	for id := cluster.OperatorID(1); id <= 5; id++ {
		record := must(OperatorRecord{
			ID: id, Name: fmt.Sprint("op", id), Network: network, Address: "host:1", Capacity: 300,
			Labels: map[string]string{"region": "eu", "provider": "acme"}, Sequence: 6, Unknown: unknown,
		}.Sign(private(id)))
		file.Operators, members = append(file.Operators, record), append(members, record.Member())
	}
	certificate := func(change func(*Sharing)) (*Certificate, *tbls.SecretKey) {
		secret := must(tbls.GenerateKey(random))
		s := Sharing{ValidatorParameters: file.Definition.DefaultParameters(), Ticket: Digest{3}, PublicKey: secret.PublicKey(), Members: members[1:], Transcript: Digest{4}, Unknown: unknown}
		s.ValidatorParameters.Unknown = unknown
		for _, share := range must(tbls.Split(secret, 4, 3, random)) {
			s.Shares = append(s.Shares, share.PublicKey())
		}
		change(&s)
		c := &Certificate{Sharing: s, LowWatermark: duty.Watermark{Source: 30, Target: 32, Slot: 1024}, Unknown: unknown}
		for _, m := range s.Members {
			c.Receipts = append(c.Receipts, Sign(private(m.ID), s.Digest()))
		}
		file.Validators = append(file.Validators, c)
		return c, secret
	}
	reshared, _ := certificate(func(s *Sharing) {
		s.Generation, s.Former, s.Credentials, s.Gwei = 2, members[:4], deposit.Credentials{0: 1, 12: 1}, 32e9
	})
	for _, m := range reshared.Former {
		h := Handover{From: m.ID, SigningLimit: duty.Watermark{Source: 29, Target: 31, Slot: 992}, Unknown: unknown}
		h.Signature = Sign(private(m.ID), h.Digest(reshared.Digest()))
		reshared.Handovers = append(reshared.Handovers, h)
	}
	imported, whole := certificate(func(*Sharing) {})
	imported.Owner = must(whole.Prove(imported.ownerStatement(), random))
	reshared.Sign(poolKey, guardianKey)
	imported.Sign(poolKey, guardianKey)
	file.Sign(poolKey)
	reshare := &PendingReshare{Sharing: reshared.Sharing, Receipts: reshared.Receipts, Unknown: unknown}
	reshare.Signature = Sign(guardianKey, reshare.digest())
	return file, reshare
}

func TestSamplesAreReadAndTheirSignaturesHold(t *testing.T) {
	file, reshare := signedSamples("")
	for i, err := range []error{
		samples.CheckText(t, OperatorRecordFormat, file.Operators[0]).Verify(),
		samples.CheckText(t, poolDefinitionFormat, file.Definition).Verify(),
		samples.CheckText(t, clusterFormat, *file).Verify(func() {}),
		samples.Check(t, certificateFormat, *file.Validators[0]).Verify(),
		samples.Check(t, pendingReshareFormat, *reshare).Verify(),
		samples.Check(t, sharingFormat, reshare.Sharing).CheckReceipts(reshare.Receipts),
	} {
		if err != nil {
			t.Errorf("sample %d: %v", i, err)
		}
	}
	samples.CheckFilled(t, fingerprintFormat)
	samples.CheckFilled(t, promiseFormat)
	samples.CheckFilled(t, handoverFormat)
	samples.CheckFilled(t, importWatermarkFormat)
}

// Another program must be able to check a signature from docs/formats.md alone.
func TestASignatureCoversTheRecordWithItsSignatureZeroed(t *testing.T) {
	file, _ := signedSamples(samples.LaterField)
	record := file.Operators[0]
	digest := sha256.Sum256(bytes.Replace(OperatorRecordFormat.Encode(&record), record.Signature[:], make([]byte, ed25519.SignatureSize), 1))
	if !ed25519.Verify(record.Identity[:], digest[:], record.Signature[:]) {
		t.Error("the signature covers other bytes")
	}
}

func TestSignaturesOverUnknownFieldsSurviveThisBuild(t *testing.T) {
	written, reshare := signedSamples(samples.LaterField)
	stored := samples.Same(t, "cluster-file-of-a-later-build.json", clusterFormat.EncodeText(written))
	passedOn := must(clusterFormat.Decode(clusterFormat.Encode(must(clusterFormat.DecodeText(stored)))))
	if err := passedOn.Verify(func() {}); err != nil {
		t.Error(err)
	}
	if reshare = must(pendingReshareFormat.Decode(pendingReshareFormat.Encode(reshare))); reshare.Verify() != nil {
		t.Error(reshare.Verify())
	}

	// Each statement's own signature covers its unknown fields, so nobody can strip them.
	c := passedOn.Validators[0]
	for i, statement := range []struct {
		unknown *codec.Unknown
		verify  func() error
	}{
		{&passedOn.Unknown, func() error { return passedOn.Verify(func() {}) }},
		{&passedOn.Definition.Unknown, func() error { return passedOn.Definition.Verify() }},
		{&passedOn.Operators[0].Unknown, func() error { return passedOn.Operators[0].Verify() }},
		{&c.Unknown, c.Verify},
		{&c.Sharing.Unknown, func() error { return c.CheckReceipts(c.Receipts) }},
		{&c.ValidatorParameters.Unknown, func() error { return c.CheckReceipts(c.Receipts) }},
		{&c.Handovers[0].Unknown, c.checkHandovers},
		{&reshare.Unknown, reshare.Verify},
	} {
		if *statement.unknown = ""; statement.verify() == nil {
			t.Errorf("statement %d holds without its unknown field", i)
		}
		*statement.unknown = samples.LaterField
	}
}

// Samples are never replaced, so this test holds every later build to what the earlier ones signed.
func TestEveryStoredStatementStillVerifies(t *testing.T) {
	verifyEach(t, OperatorRecordFormat, (*OperatorRecord).Verify)
	verifyEach(t, poolDefinitionFormat, (*PoolDefinition).Verify)
	verifyEach(t, certificateFormat, (*Certificate).Verify)
	verifyEach(t, pendingReshareFormat, (*PendingReshare).Verify)
	verifyEach(t, clusterFormat, func(file *ClusterFile) error { return file.Verify(func() {}) })
}

// verifyEach verifies each sample of a kind, after this build has passed it on in both forms.
func verifyEach[T any](t *testing.T, format codec.Format[T], verify func(*T) error) {
	t.Helper()
	for name, stored := range samples.Every(t, format.Schema) {
		read, err := format.Decode(stored)
		if err == nil {
			read, err = format.DecodeText(format.EncodeText(read))
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		if !bytes.Equal(format.Encode(read), stored) {
			t.Errorf("%s is written again as other bytes", name)
		}
		if err := verify(read); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
