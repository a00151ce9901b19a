package clusterfile

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// sample returns a file with one new key. Its members and the witnesses sign what change makes of the sharing.
func sample(change func(*manifest.Sharing)) *File {
	random := rand.NewChaCha8([32]byte{})
	definition := testpool.Definition(5)
	log := new(testpool.Disk).Open(definition, time.Now)
	ticket := manifest.Digest{3}
	testpool.Must(0, testpool.Order(log, testpool.Create(testpool.IDs(1, 4), ticket)))
	secret := testpool.Must(tbls.GenerateKey(random))
	c := &manifest.Certificate{Sharing: manifest.Sharing{
		ValidatorParameters: log.State().Validators[ticket].ValidatorParameters,
		Ticket:              ticket,
		PublicKey:           secret.PublicKey(),
		Members:             testpool.Must(log.State().Operators.Committee(testpool.IDs(1, 4))),
	}}
	for _, share := range testpool.Must(tbls.Split(secret, 4, 3, random)) {
		c.Shares = append(c.Shares, share.PublicKey())
	}
	change(&c.Sharing)
	for _, m := range c.Members {
		c.Receipts = append(c.Receipts, manifest.Sign(testpool.Identity(m.ID), c.Digest()))
	}
	outcome := poollog.OutcomeOf(&c.Sharing, c.LowWatermark)
	testpool.Must(0, testpool.Append(log, poollog.Change{Sharings: []poollog.Outcome{outcome}}))
	return &File{Definition: definition, Entries: log.Entries(), Validators: []*manifest.Certificate{c}}
}

func unchanged(*manifest.Sharing) {}

func expect(t *testing.T, file *File, want string) {
	t.Helper()
	_, err := testpool.Must(format.DecodeText(file.Text())).Verify(func() {})
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestAnAlteredFileIsRefused(t *testing.T) {
	for want, change := range map[string]func(*File){
		"definition is not as":      func(f *File) { f.Definition.Withdrawal[0]++ },
		"listed twice":              func(f *File) { f.Validators = append(f.Validators, f.Validators[0]) },
		"blank":                     func(f *File) { f.Validators[0] = nil },
		"log does not have it":      func(f *File) { f.Entries = f.Entries[:1] },
		"does not follow":           func(f *File) { f.Entries = f.Entries[1:] },
		"only 2 of the 4 witnesses": func(f *File) { f.Entries[1].Quorum.Votes = f.Entries[1].Quorum.Votes[1:] },
		"guardian's quorum": func(f *File) {
			f.Entries[0].Mandate.Signatures = nil
			f.Entries[0].Quorum = testpool.Votes(poollog.Commit, 1, f.Entries[0].Entry, 1, 2, 3)
		},
		"1 members have not signed": func(f *File) { f.Validators[0].Receipts[0] = manifest.Signature{} },
	} {
		file := sample(unchanged)
		change(file)
		expect(t, file, want)
	}
}

func TestABadSharingIsRefusedWhoeverHasSignedIt(t *testing.T) {
	type S = *manifest.Sharing
	for _, c := range []struct {
		want   string
		change func(S)
	}{
		{"one polynomial", func(s S) { s.Shares[0], s.Shares[1] = s.Shares[1], s.Shares[0] }},
		{"fewer than 3", func(s S) { s.Shares = []tbls.PublicKey{s.PublicKey, s.PublicKey, s.PublicKey, s.PublicKey} }},
		{"not what the guardian has mandated", func(s S) { s.Members[0] = testpool.Record(5).Member() }},
		{"not what the guardian has mandated", func(s S) { s.Credentials[31]++ }},
	} {
		expect(t, sample(c.change), c.want)
	}
}

// Samples are never replaced, so this test holds every later build to what the earlier ones signed.
func TestEveryStoredFileStillVerifies(t *testing.T) {
	samples.CheckText(t, format, *sample(unchanged))
	for _, stored := range samples.Every(t, format.Schema) {
		expect(t, testpool.Must(format.Decode(stored)), "")
	}
}

func FuzzClusterFile(f *testing.F) {
	f.Add(sample(unchanged).Text())
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = format.DecodeText(data) })
		file, err := format.DecodeText(data)
		if err != nil {
			return
		}
		_, _ = file.Definition.Sign(testpool.HotKey)
		_, _ = file.Verify(func() {})
		for _, c := range file.Validators {
			if c != nil {
				_ = c.Verify()
			}
		}
	})
}
