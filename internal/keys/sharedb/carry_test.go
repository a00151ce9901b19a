package sharedb

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestOnlyAnOpeningThatKeepsAnOldShareBringsItIntoService(t *testing.T) {
	old, members := oldlog.New(oldlog.Definition(4)), testpool.IDs(1, 4)
	generate := func(n int) *manifest.Certificate {
		return old.Create(testpool.ValidatorID(n), testpool.Secret(n), members)
	}
	kept, halted, forked := generate(1), generate(2), generate(3)
	keptImport := old.Import(testpool.Secret(4), members, duty.Watermark{})
	opening := old.Opening()
	opening.Halted = []uint32{uint32(old.State.Validators[halted.ValidatorID].Position)}
	before, opened := old.Lane().State, old.Open(opening).State
	ofAnotherPool := *generate(5)
	ofAnotherPool.Pool, ofAnotherPool.ValidatorID = manifest.Digest{1}, kept.ValidatorID

	for name, c := range map[string]struct {
		cert *manifest.Certificate
		want Stage
	}{
		"a kept key":               {kept, InService},
		"a kept import":            {keptImport, InService},
		"a halted key":             {halted, HandingOver},
		"a left-out move":          {old.Reshare(forked, testpool.Secret(3), members, 8), HandingOver},
		"a left-out import":        {old.Import(testpool.Secret(6), members, duty.Watermark{}), HandingOver},
		"a left-out generated key": {generate(7), NotMigrated},
		"another pool's key":       {&ofAnotherPool, NotMigrated},
	} {
		vault := NewContents(testpool.Identity(1), testpool.Record(1))
		vault.AddPeers(testpool.Record(2), testpool.Record(3), testpool.Record(4))
		share := CertifiedShare{Certificate: *c.cert, Share: testpool.Secret(9), Doppelganger: Passed}
		vault.Validators.Set(c.cert.PublicKey, ValidatorShares{Generations: []CertifiedShare{share}, Indexed: true})
		for step, final := range []*poolstate.State{before, opened, before} { // the last is as after the loss of the log
			want := c.want
			if vault.Carry(final); step == 0 {
				want = NotMigrated
			}
			_, signing, _ := vault.InService()
			if got := vault.StageOf(vault.Validators.Get(c.cert.PublicKey)); got != want || (len(signing) == 1) != (want == InService) {
				t.Errorf("%s, after reading %d, is %s, and has %d shares in service; want %s", name, step, got, len(signing), want)
			}
			if awaits := want == NotMigrated; vault.AwaitedOpenings()[c.cert.Pool] != awaits || (vault.Uncarried()[c.cert.Pool] == 1) != awaits {
				t.Errorf("%s, after reading %d, awaits %v and %v", name, step, vault.AwaitedOpenings(), vault.Uncarried())
			}
			if vault.WouldCarry(final) {
				t.Errorf("%s: reading %d would be saved again", name, step)
			}
		}
	}
}

// A move on the lane may take the number of one that the opening has left out.
func TestAShareOfTheLaneAwaitsNoOpening(t *testing.T) {
	old := oldlog.New(oldlog.Definition(4))
	first := old.Create(testpool.ValidatorID(1), testpool.Secret(1), testpool.IDs(1, 4))
	opened := old.Open(old.Opening()).State
	repeat := *old.Reshare(first, testpool.Secret(1), testpool.IDs(1, 4), 8)
	repeat.OfOldLog = false
	vault := NewContents(testpool.Identity(1), testpool.Record(1))
	share := CertifiedShare{Certificate: repeat, Share: testpool.Secret(9), Doppelganger: Passed}
	vault.Validators.Set(repeat.PublicKey, ValidatorShares{Generations: []CertifiedShare{share}, Indexed: true})
	if vault.Carry(opened) || vault.StageOf(vault.Validators.Get(repeat.PublicKey)) != InService || len(vault.AwaitedOpenings()) > 0 {
		t.Errorf("the opening has judged it: %+v", vault.Count())
	}
}
