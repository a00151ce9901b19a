package clusterfile

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// sample returns a file with one new key. Its members and its key sign what change makes of the sharing.
func sample(change func(*manifest.Sharing)) *File {
	pool := testpool.New(testpool.Definition(5))
	testpool.Must(0, pool.Order(testpool.Create(testpool.IDs(1, 4), testpool.ValidatorID(0))))
	dealt := pool.Deal(testpool.ValidatorID(0), testpool.Secret(0))
	change(&dealt.Sharing)
	testpool.Must(0, pool.Switch(dealt))
	return &File{
		Log:        Log{Definition: *pool.State.Definition, Records: pool.Records},
		Validators: []*manifest.Certificate{{Sharing: dealt.Sharing, Receipts: dealt.Receipts()}},
	}
}

// oldSample returns a file of a pool that has only its old log.
func oldSample(t *testing.T) *File {
	const name = "cluster-file.v2+certificate.v2+log-entry.v3+mandate.v3+pool-definition.v2+sharing.v2.cbor"
	return testpool.Must(format.Decode(samples.Stored(t, name, nil)))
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
	for _, c := range []struct {
		want   string
		change func(*File)
	}{
		{"definition is not as", func(f *File) { f.Definition.Withdrawal[0]++ }},
		{"listed twice", func(f *File) { f.Validators = append(f.Validators, f.Validators[0]) }},
		{"blank", func(f *File) { f.Validators[0] = nil }},
		{"log does not have it", func(f *File) { f.Records = f.Records[:1] }},
		{"log does not have it", func(f *File) { f.Records = f.Records[1:] }},
		{"log does not have it", func(f *File) { f.Records[0].Header.Seal[40]++ }},
		{"record 2: the record's body is missing", func(f *File) { f.Records[1].Body[50]++ }},
		{"1 members have not signed", func(f *File) { f.Validators[0].Receipts[0] = manifest.Signature{} }},
		// A thief of the hot key can carry out an order for a new key with a key of its own.
		{"4 members have not signed", func(f *File) { f.Validators[0].Receipts = nil }},
	} {
		file := sample(unchanged)
		c.change(file)
		expect(t, file, c.want)
	}
}

func TestAnAlteredFileOfTheOldLogIsRefused(t *testing.T) {
	for want, change := range map[string]func(*File){
		"log does not have it":      func(f *File) { f.Old = f.Old[:1] },
		"does not follow":           func(f *File) { f.Old = f.Old[1:] },
		"only 2 of the 4 witnesses": func(f *File) { f.Old[1].Quorum.Votes = f.Old[1].Quorum.Votes[1:] },
		"guardian's quorum": func(f *File) {
			f.Old[0].Mandate.Signatures = nil
			f.Old[0].Quorum = oldlog.Votes(poollog.Commit, 1, f.Old[0].Entry, 1, 2, 3)
		},
		"1 members have not signed": func(f *File) { f.Validators[0].Receipts[0] = manifest.Signature{} },
		"they follow entry": func(f *File) {
			other := oldlog.New(f.Definition)
			f.Records = other.Open(other.Opening()).Records
		},
	} {
		file := oldSample(t)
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
	// Each record has a random nonce, so a fresh file never has the stored bytes.
	stored := samples.Stored(t, samples.Name(format.Schema)+".cbor", format.Encode(sample(unchanged)))
	samples.CheckText(t, format, *testpool.Must(format.Decode(stored)))
	for _, stored := range samples.Every(t, format.Schema) {
		expect(t, testpool.Must(format.Decode(stored)), "")
	}
}

// The programs of the earlier releases have made these, with new keys, an import and a resharing.
func TestTheFileOfEachEarlierReleaseVerifies(t *testing.T) {
	for _, commit := range released.Commits {
		file := testpool.Must(Load(released.Unpack(t, commit).Path("pool", "cluster.json")))
		state, err := file.Verify(func() {})
		if err != nil || state.Count() != 5 || file.Lacks(state) != 0 || state.Opened {
			t.Fatalf("%s: %v", commit, err)
		}
		expect(t, file, "") // as this build writes it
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
