package sharedb

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestAClosedGenerationNeedsItsLimitOnlyBesideAShare(t *testing.T) {
	c := sampleContents(t)
	held := &c.Validators.Get([48]byte{1}).Generations[0]
	held.PublicKey, held.Generation = [48]byte{1}, 1
	name := func(generation uint32) GenerationName { return GenerationName{held.Pool, held.PublicKey, generation} }
	for generation := range uint32(4) {
		c.End(name(generation), duty.Watermark{Target: 9}, manifest.Digest{})
	}
	backup := c.Clone()
	backup.Validators.Clear()
	c.End(name(2+openGenerations), duty.Watermark{Target: 99}, manifest.Digest{})
	c.dropClosedLimits()
	db, _, err := open(t, encoded(t, c))
	if err != nil {
		t.Fatal(err)
	}
	c = db.Contents()

	for generation, want := range []struct{ closed, stored bool }{{true, false}, {true, true}, {true, false}, {false, true}} {
		n := name(uint32(generation))
		if _, stored := c.Limit(n); stored != want.stored || c.Closed(n) != want.closed {
			t.Errorf("generation %d: closed %v, with a limit %v; want %+v", generation, c.Closed(n), stored, want)
		}
	}
	late := &manifest.Certificate{Sharing: held.Sharing}
	late.Generation = 2
	if !c.comesTooLate(Backed{Certificate: late}) {
		t.Error("a share of a closed generation would sign, if the log had no later one")
	}
	if c.End(name(2), duty.Watermark{Target: 8}, manifest.Digest{}) {
		t.Error("an old certificate would cost a save each time")
	}
	if !c.Outdates(backup, nil) {
		t.Error("a backup seems to have what the vault lacks")
	}
}
