package izarkey

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSampleCertificate(t *testing.T) {
	terms := txmss.Terms{Network: [32]byte{1}, Validator: [48]byte{2}, Layout: txmss.Layout{Anchor: 3, Leaves: 4, Width: 16}, VRFRoot: vrf.Node{5}}
	terms.Identities[3][0] = 6
	charter := txmss.Charter{Terms: terms}
	charter.KeyNames[txmss.VeilKeys][8][0] = 7
	samples.Check(t, CertificateFormat, Certificate{
		Charter: charter, Toss: txmss.Key{8}, Key: xmss.PublicKey{9}, Table: manifest.Digest{10},
		VRFFrom: 11, VRFSlots: 12, Generation: 15, Signatures: []manifest.Signature{{13}, {14}},
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var seed = vrf.Seed{1}

func deal() (c Certificate, dealt *txmss.Dealt, table []byte) {
	terms := txmss.Terms{Layout: txmss.Layout{Leaves: 16}, VRFRoot: must(vrf.New(seed, 2000, 2000)).Root()}
	var identities []ed25519.PrivateKey
	for seat := range terms.Identities {
		identities = append(identities, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(seat)}, 32)))
		terms.Identities[seat] = manifest.KeyOf(identities[seat])
	}
	dealt = must(txmss.Deal(terms, txmss.DrawKey, func(e *txmss.Entry) error {
		table = e.Append(table)
		return nil
	}))
	c = Certificate{
		Charter: dealt.Charter, Toss: dealt.Toss, Key: dealt.Tree.PublicKey(), Table: sha256.Sum256(table),
		VRFFrom: 2000, VRFSlots: 2000,
	}
	for _, identity := range identities {
		c.Signatures = append(c.Signatures, c.Sign(identity))
	}
	return c, dealt, table
}

func install(t *testing.T, h *Holding, table []byte) (Tables, error) {
	dir := t.TempDir()
	path := filepath.Join(dir, "made")
	if err := os.WriteFile(path, table, 0o600); err != nil {
		t.Fatal(err)
	}
	return TablesIn(dir), TablesIn(dir).Install(h, path, nil)
}

func TestAnInstalledKeyGivesEachLeafAndEachReveal(t *testing.T) {
	c, dealt, table := deal()
	h := must(NewHolding(c, 0, dealt.Secrets[2], seed))
	tables := must(install(t, h, table))
	for leaf := range uint32(16) {
		entry, path, err := tables.Leaf(&c, leaf)
		if err != nil || path != must(dealt.Tree.Path(leaf)) || !bytes.HasPrefix(table[leaf*txmss.EntrySize:], entry.Append(nil)) {
			t.Errorf("leaf %d is not the dealer's: %v", leaf, err)
		}
	}
	if _, _, err := tables.Leaf(&c, 16); err == nil {
		t.Error("a leaf past the table was read")
	}
	for _, slot := range []uint64{2000, 3999} {
		if !must(tables.Reveal(h, slot)).Verify(c.Charter.VRFRoot, slot) {
			t.Errorf("the reveal of slot %d does not hold", slot)
		}
	}
}

func TestOnlyTheCertifiedTableAndSecretsAreTaken(t *testing.T) {
	c, dealt, table := deal()
	h := must(NewHolding(c, 0, dealt.Secrets[0], seed))
	flipped := slices.Clone(table)
	flipped[40] ^= 1 // a masked value, which the tree does not cover
	for name, bad := range map[string][]byte{"changed": flipped, "short": table[1:], "long": append(slices.Clone(table), 0)} {
		if _, err := install(t, h, bad); err == nil {
			t.Errorf("a %s table was installed", name)
		}
	}
	if _, err := install(t, must(NewHolding(c, 0, dealt.Secrets[0], vrf.Seed{2})), table); err == nil {
		t.Error("another VRF seed was taken")
	}
	mixed := dealt.Secrets[0]
	mixed.Veils = dealt.Secrets[1].Veils
	if _, err := NewHolding(c, 0, mixed, seed); err == nil {
		t.Error("another seat's secrets were taken")
	}
	c.VRFSlots++
	if c.Verify() == nil {
		t.Error("a changed certificate was taken")
	}
}
