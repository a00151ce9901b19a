package sharedb

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

// open puts contents into a vault, and opens that.
func open(t *testing.T, contents []byte) (*DB, *memdisk.Disk, error) {
	fs := memdisk.New()
	if _, err := vault.Create(fs, File, kind, password, vault.Light, contents); err != nil {
		t.Fatal(err)
	}
	db, err := Open(fs, password)
	return db, fs, err
}

var password = vault.PasswordOf("for tests only")

func encoded(t *testing.T, c *Contents) []byte {
	var b bytes.Buffer
	if err := c.encode(&b); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func TestAnotherVersionIsRefusedByName(t *testing.T) {
	later := headFormat
	later.Version = 99
	gob, err := os.ReadFile(filepath.Join("testdata", "older-build.gob"))
	if err != nil {
		t.Fatal(err)
	}
	for want, contents := range map[string][]byte{
		"version 99":                later.Encode(&head{}),
		"written by an older build": gob,
		"version 1, which this build no longer reads": samples.Stored(t, "vault-contents.cborseq", nil),
	} {
		if _, _, err := open(t, contents); !errors.Is(err, vault.ErrVersion) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// sampleContents has a validator in each state of the doppelganger check. The first one has been handed over.
func sampleContents(t *testing.T) *Contents {
	identity := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	self, err := manifest.OperatorRecord{ID: 7, Name: "alice", Address: "host:1", Capacity: 9}.Sign(identity)
	if err != nil {
		t.Fatal(err)
	}
	c, pending := NewContents(identity, self), samples.Fill[PendingShare]()
	c.Peers[8], c.Pending[pending.Digest()] = samples.Fill[manifest.OperatorRecord](), pending
	handedOver := samples.Fill[CertifiedShare]()
	handedOver.LowWatermark = duty.Watermark{Source: 1, Target: 2, Slot: 64}
	c.End(NameOf(&handedOver.Sharing), duty.Watermark{Source: 10, Target: 12, Slot: 384}, handedOver.Members)
	c.Pools[handedOver.Pool] = samples.Fill[PoolMark]()
	c.Validators[tbls.PublicKey{1}] = ValidatorShares{
		Generations: []CertifiedShare{handedOver, {Certificate: handedOver.Certificate}}, Former: []manifest.Key{{4}}, Index: 70, Indexed: true,
		Doppelganger: DoppelgangerCheck{State: DoppelgangerDetected, Epoch: 11},
		Policies:     []duty.PolicyChange{samples.Fill[duty.PolicyChange]()},
	}
	c.Validators[tbls.PublicKey{2}] = ValidatorShares{Generations: []CertifiedShare{{Share: pending.Share}}, Doppelganger: DoppelgangerCheck{State: DoppelgangerChecking, Epoch: 13}}
	c.Validators[tbls.PublicKey{3}] = ValidatorShares{Generations: []CertifiedShare{{Share: pending.Share}}, Doppelganger: DoppelgangerCheck{State: DoppelgangerCleared}}
	return c
}

func TestSampleRecords(t *testing.T) {
	samples.CheckFilled(t, headFormat)
	samples.CheckFilled(t, pendingFormat)
	samples.CheckFilled(t, limitFormat)
	samples.Check(t, entryFormat, entry{tbls.PublicKey{1}, sampleContents(t).Validators[tbls.PublicKey{1}]})
}

func TestSampleVaultContents(t *testing.T) {
	want := sampleContents(t)
	db, _, err := open(t, samples.Same(t, "vault-contents.v2.cborseq", encoded(t, want)))
	if err != nil {
		t.Fatal(err)
	}
	if got := db.Contents(); !reflect.DeepEqual(got, want) || got.Record.Verify() != nil {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestContentsWithARecordTooFewOrTooManyAreRefused(t *testing.T) {
	c := sampleContents(t)
	whole := encoded(t, c)
	var last []byte
	for name, limit := range c.Limits {
		last = limitFormat.Encode(&limitEntry{name, limit})
	}
	for _, contents := range [][]byte{bytes.TrimSuffix(whole, last), slices.Concat(whole, last)} {
		if _, _, err := open(t, contents); err == nil {
			t.Errorf("%d bytes passed for %d", len(contents), len(whole))
		}
	}
}

// A Byzantine pool can make this list as long as it likes.
func TestAVaultWithAVeryLongListOpens(t *testing.T) {
	c := sampleContents(t)
	c.Change(tbls.PublicKey{1}, func(v *ValidatorShares) { v.Former = make([]manifest.Key, 200_000) })
	if _, _, err := open(t, encoded(t, c)); err != nil {
		t.Error(err)
	}
}

func TestFieldsOfALaterBuildSurviveASave(t *testing.T) {
	c, key := sampleContents(t), tbls.PublicKey{1}
	c.Unknown, c.Record.Unknown = samples.LaterField, samples.LaterField
	c.Record, _ = c.Record.Sign(c.Identity) // it is verified below
	c.Change(key, func(v *ValidatorShares) {
		for _, unknown := range []*codec.Unknown{&v.Unknown, &v.Generations[0].Unknown, &v.Generations[0].Certificate.Unknown, &v.Generations[0].Sharing.Unknown} {
			*unknown = samples.LaterField
		}
	})
	change := func(c *Contents) bool {
		c.Change(key, func(v *ValidatorShares) { v.Generations[0].Rank++ })
		return true
	}
	db, fs, err := open(t, encoded(t, c))
	if err == nil {
		err = db.Update(change)
	}
	if err == nil {
		db, err = Open(fs, password)
	}
	if err != nil {
		t.Fatal(err)
	}
	if change(c); !reflect.DeepEqual(db.Contents(), c) || db.Contents().Record.Verify() != nil {
		t.Errorf("got %+v, want %+v", db.Contents(), c)
	}
}

func TestEveryFieldOfTheContentsIsStored(t *testing.T) {
	want := sampleContents(t)
	want.Unknown = samples.LaterField
	got, err := decode(encoded(t, want))
	if err != nil {
		t.Fatal(err)
	}
	for field, value := range reflect.ValueOf(*want).Fields() {
		if value.IsZero() {
			t.Errorf("sampleContents leaves %s zero, so nothing shows that it is stored", field.Name)
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// A Byzantine signer chooses the unknown fields. The vault stores them inside more records than they arrived in.
func TestAVaultWithADeeplyNestedUnknownFieldOpens(t *testing.T) {
	const field100, listOfOne, zero = "\x18\x64", "\x81", "\x00"
	accepted := 0
	for depth := 1; depth < codec.MaxUnknown; depth++ {
		sent := manifest.Certificate{Unknown: codec.Unknown(field100 + strings.Repeat(listOfOne, depth) + zero)}
		received, err := codec.Unmarshal[manifest.Certificate](codec.Marshal(sent))
		if err != nil {
			continue
		}
		accepted++
		c := sampleContents(t)
		c.Validators[tbls.PublicKey{1}].Generations[0].Certificate = received
		if _, err := decode(encoded(t, c)); err != nil {
			t.Fatalf("a field %d lists deep was accepted and saved, and now: %v", depth, err)
		}
	}
	if accepted == 0 {
		t.Error("no nested field was accepted, so this test shows nothing")
	}
}
