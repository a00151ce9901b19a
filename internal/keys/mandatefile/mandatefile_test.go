package mandatefile

import (
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestSample(t *testing.T) { samples.CheckText(t, format, samples.Fill[File]()) }

func carried(t *testing.T, contents any) (*File, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "mandates.json")
	testpool.Must(0, manifest.Save(path, contents))
	return Load(path)
}

func TestAnOfflineGuardianReplacesALostHotKey(t *testing.T) {
	keys := []ed25519.PrivateKey{testpool.Key("first"), testpool.Key("second")}
	pool := testpool.New(testpool.Definition(4, func(d *manifest.PoolDefinition) {
		d.Guardian = manifest.Guardian{Threshold: 2, Keys: []manifest.Key{manifest.KeyOf(keys[0]), manifest.KeyOf(keys[1])}}
	})).InEpoch(10)
	hotKey := manifest.KeyOf(testpool.Key("new"))
	file := &File{Mandates: testpool.Must(pool.State.Draft(pool.Now, pool.State.NewHotKey(hotKey, pool.Now)))}
	if _, err := file.Record(pool.State, &file.Mandates[0]); err == nil {
		t.Error("an unsigned file has a record")
	}
	for i, want := range []error{mandate.ErrNoQuorum, nil} {
		testpool.Must(0, file.Sign(keys[i]))
		file = testpool.Must(carried(t, file))
		if void := pool.Land(testpool.Must(file.Record(pool.State, &file.Mandates[0]))); !errors.Is(void, want) {
			t.Errorf("with %d signatures: %v", i+1, void)
		}
	}
	if pool.State.HotKey.Key != hotKey {
		t.Error("the hot key is not replaced")
	}
	file.Mandates[0].HotKey.Number++
	if _, err := file.Record(pool.State, &file.Mandates[0]); err == nil {
		t.Error("the file shows one notice, and gives the record of another")
	}
}

func TestLoadRefuses(t *testing.T) {
	pool := testpool.New(testpool.Definition(4))
	vouch := *pool.Mandate(mandate.Order{Vouch: &mandate.Vouch{}})
	foreign := vouch
	foreign.Pool[0]++
	for _, c := range []struct {
		want     string
		contents any
	}{
		{"no mandate", File{}},
		{"has one order", File{Mandates: []mandate.Mandate{{}}}},
		{"mixes", File{Mandates: []mandate.Mandate{vouch, foreign}}},
		{"mixes", File{Mandates: []mandate.Mandate{vouch, *pool.Exit()}}},
		{"before the pool's migration", poollog.MandateFile{}},
	} {
		if _, err := carried(t, c.contents); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestTheLogShowsWhoHoldsAKeyNow(t *testing.T) {
	pool := testpool.New(testpool.Definition(6))
	dealt := pool.Reshare(pool.Create(testpool.IDs(1, 4), 1)[0], testpool.IDs(2, 5))
	move := pool.State.Validator(dealt.ValidatorID).MoveTo(testpool.IDs(3, 6))
	drafts := testpool.Must(pool.State.Draft(pool.Now, mandate.Order{Reshare: []mandate.Move{move}}))
	withRecords := func(count int) *File {
		log := &clusterfile.Log{Definition: *pool.State.Definition, Records: pool.Records[:count]}
		return testpool.Must(carried(t, &File{Mandates: drafts, Log: log}))
	}
	if got := MembersBefore(testpool.Must(withRecords(4).StateBefore()), move); !slices.Equal(got, testpool.IDs(2, 5)) {
		t.Errorf("the members are %v", got)
	}
	if got := MembersBefore(testpool.Must(withRecords(3).StateBefore()), move); got != nil {
		t.Errorf("without the last switch, the members are %v", got)
	}
	if _, err := withRecords(2).StateBefore(); err == nil {
		t.Error("a log without the last mandate passes")
	}
	foreign := withRecords(4)
	foreign.Mandates[0].Pool[0]++
	if _, err := foreign.StateBefore(); err == nil {
		t.Error("another pool's log passes")
	}
}

func FuzzMandateFile(f *testing.F) {
	pool := testpool.New(testpool.Definition(4))
	pool.Create(testpool.IDs(1, 4), 1)
	drafts := testpool.Must(pool.State.Draft(pool.Now, mandate.Order{Cancel: []manifest.Digest{{1}}}))
	f.Add(File{Mandates: drafts, Log: &clusterfile.Log{Definition: *pool.State.Definition, Records: pool.Records}}.Text())
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = format.DecodeText(data) })
		file, err := format.DecodeText(data)
		if err != nil || file.checkShape() != nil {
			return
		}
		_, _ = file.StateBefore()
		_ = file.Sign(testpool.GuardianKey)
		for _, m := range file.Mandates {
			_ = m.Summary()
			_, _ = file.Record(pool.State, &m)
		}
	})
}
