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
	"github.com/splitkey/splitkey/internal/keys/poolstate"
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
	if err := c.encodeAs(&b, func(*entry) {}, func(*PendingShare) {}); err != nil {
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
	handedOver.Doppelganger = DoppelgangerCheck{DoppelgangerDetected, 11, 13}
	c.End(NameOf(&handedOver.Sharing), duty.Watermark{Source: 10, Target: 12, Slot: 384}, manifest.Digest{5})
	c.Pools[handedOver.Pool] = samples.Fill[PoolMark]()
	c.Validators.Set(tbls.PublicKey{1}, ValidatorShares{
		Generations: []CertifiedShare{handedOver, {Certificate: handedOver.Certificate}}, Former: []manifest.Key{{4}}, Index: 70, Indexed: true,
		History:  duty.Watermark{Source: 3, Target: 4, Slot: 128},
		Policies: []duty.PolicyChange{samples.Fill[duty.PolicyChange]()},
	})
	c.Validators.Set(tbls.PublicKey{2}, ValidatorShares{Generations: []CertifiedShare{{Share: pending.Share, Doppelganger: DoppelgangerCheck{DoppelgangerChecking, 13, 15}}}})
	c.Validators.Set(tbls.PublicKey{3}, ValidatorShares{Generations: []CertifiedShare{{Share: pending.Share, Doppelganger: Passed}}})
	return c
}

func TestSampleRecords(t *testing.T) {
	samples.CheckFilled(t, headFormat)
	samples.CheckFilled(t, pendingFormat)
	samples.CheckFilled(t, limitFormat)
	samples.Check(t, entryFormat, entry{tbls.PublicKey{1}, sampleContents(t).Validators.Get(tbls.PublicKey{1})})
}

func TestSampleVaultContents(t *testing.T) {
	want := sampleContents(t)
	db, _, err := open(t, samples.Same(t, "vault-contents.v3.cborseq", encoded(t, want)))
	if err != nil {
		t.Fatal(err)
	}
	if got := db.Contents(); !Equal(got, want) || got.Record.Verify() != nil {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// The sample was written by an earlier release.
func TestAVaultOfVersion2OpensWhole(t *testing.T) {
	stored := samples.Stored(t, "vault-contents.v2.cborseq", nil)
	db, fs, err := open(t, stored)
	if err == nil {
		err = db.Update(func(*Contents) bool { return true })
	}
	if err != nil {
		t.Fatal(err)
	}
	c := db.Contents()
	if saved, err := Open(fs, password); err != nil || !Equal(saved.Contents(), c) {
		t.Errorf("it changes as it is saved in this version: %v", err)
	}
	if len(c.Peers) != 1 || len(c.Pending) != 1 || len(c.Limits) != 1 || c.Validators.Len() != 3 || c.Record.Verify() != nil {
		t.Fatalf("it has lost something: %+v", c)
	}
	for key, want := range map[tbls.PublicKey]DoppelgangerCheck{
		{1}: {DoppelgangerDetected, 11, 2}, {2}: {DoppelgangerChecking, 13, 0}, {3}: Passed,
	} {
		held := c.Validators.Get(key).Generations[0]
		if held.Doppelganger != want || held.Share == nil || !held.OfOldLog || !bytes.Contains(stored, held.Share.Bytes()) {
			t.Errorf("validator %d has the check %+v, want %+v with its share", key[0], held.Doppelganger, want)
		}
	}
	for name, limit := range c.Limits {
		if limit.Watermark.Target != 12 || limit.Allows(manifest.Digest{1}) {
			t.Errorf("the promise %+v no longer holds", limit)
		}
		if !c.IsAheadOfOldLog(name.Pool, 0, 0) {
			t.Error("it has forgotten how far its old log had come")
		}
	}
	for _, p := range c.Pending {
		if p.Share == nil || p.HasExpired(Log{Final: &poolstate.State{Pool: p.Pool}, Reach: 1 << 40}) {
			t.Error("its pending share is lost, or could be dropped")
		}
	}
}

func TestRecordsOfVersion2KeepTheirFields(t *testing.T) {
	h, err := headFormat.Decode(samples.Stored(t, "share-database.v2.cbor", nil))
	if err != nil || h.Pools[0].Mark.Vouched == 0 || h.Pools[0].Mark.CopiedAt != 0 {
		t.Errorf("the head is %+v: %v", h, err)
	}
	e, err := entryFormat.Decode(samples.Stored(t, "share-database-entry.v2+certificate.v2+sharing.v2.cbor", nil))
	if err != nil {
		t.Fatal(err)
	}
	v := e.Validator
	if s := v.Generations[0]; !v.Indexed || v.Index != 70 || len(v.Policies) != 1 || len(v.Former) != 1 ||
		s.Entry == (manifest.Digest{}) || s.Rank == 0 || s.FirstEpoch == 0 || !s.Superseded {
		t.Errorf("the validator is %+v", v)
	}
	if _, err := pendingFormat.Decode(samples.Stored(t, "pending-share.v2+sharing.v2.cbor", nil)); err != nil {
		t.Error(err)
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
	if change(c); !Equal(db.Contents(), c) || db.Contents().Record.Verify() != nil {
		t.Errorf("got %+v, want %+v", db.Contents(), c)
	}
}

func TestEveryFieldOfTheContentsIsStored(t *testing.T) {
	want := sampleContents(t)
	want.Unknown = samples.LaterField
	want.Enclosed = []EnclosedFile{samples.Fill[EnclosedFile]()}
	got, err := decode(encoded(t, want))
	if err != nil {
		t.Fatal(err)
	}
	for field, value := range reflect.ValueOf(*want).Fields() {
		if value.IsZero() {
			t.Errorf("sampleContents leaves %s zero, so nothing shows that it is stored", field.Name)
		}
	}
	if !Equal(got, want) {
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
		c.Validators.Get(tbls.PublicKey{1}).Generations[0].Certificate = received
		if _, err := decode(encoded(t, c)); err != nil {
			t.Fatalf("a field %d lists deep was accepted and saved, and now: %v", depth, err)
		}
	}
	if accepted == 0 {
		t.Error("no nested field was accepted, so this test shows nothing")
	}
}

// The import was made in epoch 10, so a node may show the old client's last vote in epoch 11.
func TestAnOldImportsCheckSkipsTheEpochOfTheLastVote(t *testing.T) {
	cert := manifest.Certificate{OfOldLog: true, LowWatermark: duty.Watermark{Source: 9, Target: 13}}
	upgraded := func(was checkV2) CertifiedShare {
		old := validatorV2{Generations: []certifiedV2{{Certificate: cert}}, Doppelganger: was}
		return entryFromV2(entryV2{Validator: old}).Validator.Generations[0]
	}
	learnt := ValidatorShares{Generations: []CertifiedShare{{Certificate: cert}}}
	learnt.noteChecks(Backed{Certificate: &cert, Logged: &poolstate.Generation{Kind: poolstate.Import}}, false)
	for _, s := range []CertifiedShare{upgraded(checkV2{DoppelgangerChecking, 11}), learnt.Generations[0]} {
		if s.Doppelganger != (DoppelgangerCheck{DoppelgangerChecking, 12, 13}) || s.LeastSource != 10 {
			t.Errorf("its check is %+v, and its least source %d", s.Doppelganger, s.LeastSource)
		}
	}
	if s := upgraded(checkV2{DoppelgangerDetected, 11}); !s.Doppelganger.SawAnother() {
		t.Errorf("a detection has become %+v", s.Doppelganger)
	}
}
