package manifest

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

// statements is a pool with a reshared validator and an imported one.
type statements struct {
	definition         PoolDefinition
	reshared, imported *Certificate
}

// signedSamples returns the same statements at each call. Every statement is signed with these unknown fields in it.
func signedSamples(unknown codec.Unknown) statements {
	random := rand.NewChaCha8([32]byte{})
	network := duty.Network{GenesisValidatorsRoot: duty.Root{7}, GenesisForkVersion: duty.Version{8}}
	definition := PoolDefinition{
		Name:    "tidewell",
		Network: network,
		ChainSpec: duty.ChainSpec{
			GenesisTime: 9, SlotMS: 12_000, SlotsPerEpoch: 32, AttestationDue: 3333, AggregateDue: 6667,
		},
		Withdrawal: duty.Address{1},
		Guardian:   Guardian{Threshold: 1, Keys: []Key{KeyOf(guardianKey)}},
		Witnesses:  []cluster.OperatorID{1, 2, 3, 4},
		Delay:      DefaultDelay,
		Policy:     Policy{FeeRecipient: duty.Address{2}, Graffiti: "hello"},
		Unknown:    unknown,
	}
	var members Committee
	for id := cluster.OperatorID(1); id <= 5; id++ {
		record := must(OperatorRecord{
			ID: id, Name: fmt.Sprint("op", id), Network: network, Address: "host:1", Capacity: 300,
			Labels: map[string]string{"region": "eu", "provider": "acme"}, Sequence: 6, Unknown: unknown,
		}.Sign(private(id)))
		definition.Operators = append(definition.Operators, record)
		members = append(members, record.Member())
	}
	definition = must(definition.Sign(hotKey))
	certificate := func(change func(*Sharing)) (*Certificate, *tbls.SecretKey) {
		secret := must(tbls.GenerateKey(random))
		s := Sharing{ValidatorID: Digest{3}, PublicKey: secret.PublicKey(), Members: members[1:], Transcript: Digest{4}}
		s.Unknown = unknown
		s.Network = network.GenesisValidatorsRoot
		s.Pool = definition.ID()
		s.ValidatorParameters.Unknown = unknown
		for _, share := range must(tbls.Split(secret, 4, 3, random)) {
			s.Shares = append(s.Shares, share.PublicKey())
		}
		change(&s)
		c := &Certificate{Sharing: s, OfOldLog: true, Unknown: unknown}
		c.LowWatermark = duty.Watermark{Source: 30, Target: 32, Slot: 1024}
		for _, m := range s.Members {
			c.Receipts = append(c.Receipts, Sign(private(m.ID), s.Digest()))
		}
		return c, secret
	}
	reshared, _ := certificate(func(s *Sharing) {
		s.Generation = 2
		s.Former = members[:4]
		s.Credentials = deposit.Credentials{0: 1, 12: 1}
		s.Gwei = 32e9
	})
	for _, m := range reshared.Former {
		handover := reshared.SignOldHandover(m.ID, private(m.ID), reshared.LowWatermark)
		reshared.Handovers = append(reshared.Handovers, handover)
	}
	imported, whole := certificate(func(*Sharing) {})
	imported.Owner = must(whole.Prove(imported.ownerStatement(), random))
	return statements{definition, reshared, imported}
}

// onTheLane returns a reshared certificate of the old log as its members would sign it today.
func onTheLane(c Certificate) Certificate {
	c.OfOldLog, c.Handovers = false, nil
	c.History = duty.Watermark{Source: 20, Target: 40, Slot: 700}
	for _, m := range c.Former {
		c.Handovers = append(c.Handovers, c.SignHandover(m.ID, private(m.ID), c.LowWatermark))
	}
	return c
}

func TestSamplesAreReadAndTheirSignaturesHold(t *testing.T) {
	signed := signedSamples("")
	imported := samples.Same(t, "imported-certificate.cbor", CertificateFormat.Encode(signed.imported))
	for i, err := range []error{
		samples.CheckText(t, OperatorRecordFormat, signed.definition.Operators[0]).Verify(),
		samples.CheckText(t, poolDefinitionFormat, signed.definition).Verify(),
		samples.Check(t, CertificateFormat, onTheLane(*signed.reshared)).Verify(),
		must(CertificateFormat.Decode(samples.Same(t, "certificate.v2+sharing.v2.cbor", CertificateFormat.Encode(signed.reshared)))).Verify(),
		samples.Check(t, sharingFormat, signed.reshared.Sharing).CheckReceipts(signed.reshared.Receipts),
		must(CertificateFormat.Decode(imported)).Verify(),
	} {
		if err != nil {
			t.Errorf("sample %d: %v", i, err)
		}
	}
	samples.CheckFilled(t, fingerprintFormat)
	samples.CheckFilled(t, handoverFormat)
	samples.CheckFilled(t, oldHandoverFormat)
	samples.CheckFilled(t, importWatermarkFormat)
	samples.CheckFilled(t, shareProofFormat)
	samples.CheckFilled(t, importIDFormat)
	validatorID := ImportID(tbls.PublicKey{1})
	samples.Same(t, "import-ticket.digest", validatorID[:])
	samples.Same(t, "reader-key.seed", ReaderKey(Digest{1}).Seed())
}

func TestADefinitionFromBeforeTheLogIsRefusedInPlainWords(t *testing.T) {
	_, err := LoadPoolDefinition("testdata/older-definition.json")
	if err == nil || !strings.Contains(err.Error(), "version 1, which this build no longer reads") {
		t.Errorf("got %v", err)
	}
}

// Another program must be able to check a signature from docs/formats.md and its reference alone.
func TestASignatureCoversTheRecordWithItsSignatureZeroed(t *testing.T) {
	record := signedSamples(samples.LaterField).definition.Operators[0]
	digest := sha256.Sum256(bytes.Replace(OperatorRecordFormat.Encode(&record), record.Signature[:], make([]byte, ed25519.SignatureSize), 1))
	if !ed25519.Verify(record.Identity[:], digest[:], record.Signature[:]) {
		t.Error("the signature covers other bytes")
	}
}

func TestSignaturesOverUnknownFieldsSurviveThisBuild(t *testing.T) {
	written := signedSamples(samples.LaterField)
	definition := passOn(t, poolDefinitionFormat, "definition-of-a-later-build.json", &written.definition)
	c := passOn(t, CertificateFormat, "certificate-of-a-later-build.json", written.reshared)
	if err := errors.Join(definition.Verify(), c.Verify()); err != nil {
		t.Error(err)
	}

	// Each statement's own signature covers its unknown fields, so nobody can strip them.
	for i, statement := range []struct {
		unknown *codec.Unknown
		verify  func() error
	}{
		{&definition.Unknown, func() error { return definition.Verify() }},
		{&definition.Operators[0].Unknown, func() error { return definition.Operators[0].Verify() }},
		{&c.Sharing.Unknown, c.Verify},
		{&c.ValidatorParameters.Unknown, c.Verify},
	} {
		*statement.unknown = ""
		if statement.verify() == nil {
			t.Errorf("statement %d holds without its unknown field", i)
		}
		*statement.unknown = samples.LaterField
	}
}

// passOn returns a stored sample, after this build has read it as text and has passed it on as a record.
func passOn[T any](t *testing.T, format codec.Format[T], name string, written *T) *T {
	t.Helper()
	stored := samples.Same(t, name, format.EncodeText(written))
	return must(format.Decode(format.Encode(must(format.DecodeText(stored)))))
}

// Samples are never replaced, so this test holds every later build to what the earlier ones signed.
func TestEveryStoredStatementStillVerifies(t *testing.T) {
	verifyEach(t, OperatorRecordFormat, (*OperatorRecord).Verify)
	verifyEach(t, poolDefinitionFormat, (*PoolDefinition).Verify)
	verifyEach(t, CertificateFormat, (*Certificate).Verify)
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
