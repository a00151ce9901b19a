package sharedb

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestAnOpeningAtTheHeadEndsHaltedAndUnloggedSharesInTheVault(t *testing.T) {
	old, members := oldlog.New(oldlog.Definition(4)), testpool.IDs(1, 4)
	kept := old.Create(testpool.ValidatorID(1), testpool.Secret(1), members)
	halted := old.Create(testpool.ValidatorID(2), testpool.Secret(2), members)
	forked := old.Create(testpool.ValidatorID(3), testpool.Secret(3), members)
	opening := old.Opening()
	opening.Halted = []uint32{uint32(old.State.Validators[halted.ValidatorID].Position)}
	before := Log{Final: old.Lane().State}
	opened := Log{Final: before.Final, Head: old.Open(opening).State}
	unlogged := old.Reshare(forked, testpool.Secret(3), members, 8)

	c := NewContents(testpool.Identity(1), testpool.Record(1))
	ends := map[*manifest.Certificate]bool{kept: false, halted: true, unlogged: true}
	for cert := range ends {
		c.Validators[cert.PublicKey] = ValidatorShares{Generations: []CertifiedShare{{Certificate: *cert, Share: testpool.Secret(9)}}}
	}
	for step, log := range []Log{before, opened, before} { // the last is as after a restart
		c.Follow(log, Present{})
		for cert, want := range ends {
			if got := c.Validators[cert.PublicKey].Newest(); got.Superseded != (want && step > 0) || got.Share == nil {
				t.Errorf("after reading %d, validator %v: superseded is %v, and erased is %v", step, cert.ValidatorID, got.Superseded, got.Share == nil)
			}
		}
		if c.WouldFollow(log, Present{}) {
			t.Errorf("reading %d would be saved again", step)
		}
	}
}

func TestAnOpeningEndsALeftOutImportButNoLeftOutGeneratedKey(t *testing.T) {
	old, members := oldlog.New(oldlog.Definition(4)), testpool.IDs(1, 4)
	kept := old.Import(testpool.Secret(1), members, duty.Watermark{})
	before, opened := old.Lane().State, old.Open(old.Opening()).State
	imported := old.Import(testpool.Secret(2), members, duty.Watermark{})
	generated := old.Create(testpool.ValidatorID(3), testpool.Secret(3), members)
	for cert, want := range map[*manifest.Certificate]bool{kept: false, imported: true, generated: false} {
		c := NewContents(testpool.Identity(1), testpool.Record(1))
		c.Validators[cert.PublicKey] = ValidatorShares{Generations: []CertifiedShare{{Certificate: *cert, Share: testpool.Secret(9)}}}
		if c.Follow(Log{Final: before}, Present{}); c.Validators[cert.PublicKey].Newest().Superseded {
			t.Errorf("validator %v has ended with no opening", cert.ValidatorID)
		}
		isUnlogged, inMemory := c.HasUnloggedShare(before), len(c.EndedBy(opened)) == 1
		c.Follow(Log{Final: opened}, Present{})
		if inVault := c.Validators[cert.PublicKey].Newest().Superseded; isUnlogged != want || inMemory != want || inVault != want {
			t.Errorf("validator %v is unlogged: %v, ends in memory: %v, and in the vault: %v", cert.ValidatorID, isUnlogged, inMemory, inVault)
		}
	}
}
