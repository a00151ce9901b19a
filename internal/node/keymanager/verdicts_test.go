package keymanager_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keymanager"
)

// clearedFrame says that an import has passed its check. With no name, it is the frame of v0.1.0.
func clearedFrame(key tbls.PublicKey, name manifest.ImportName) []byte {
	msg := blank(keymanager.MessageFormat)
	if name == (manifest.ImportName{}) {
		msg.Cleared = []tbls.PublicKey{key}
	} else {
		msg.GenerationCounts = slices.Grow(msg.GenerationCounts, 1)[:1]
		count := &msg.GenerationCounts[0]
		count.Key, count.Generations, count.Rank, count.Import = key, 1, 1, name
	}
	return keymanager.MessageFormat.Append([]byte{keymanager.Tag}, msg)
}

func TestAVerdictCountsOnlyForTheImportThatItNames(t *testing.T) {
	for name, c := range map[string]struct {
		verdicts      [2]string
		importedTwice bool
		clears        bool
	}{
		"both name ours":                        {[2]string{"ours", "ours"}, true, true},
		"one names another watermark":           {[2]string{"ours", "another watermark"}, true, false},
		"one names another sharing":             {[2]string{"another sharing", "ours"}, true, false},
		"one names none, of the only import":    {[2]string{"ours", "none"}, false, true},
		"one names none, of one of two imports": {[2]string{"ours", "none"}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(first *pool) {
				victim := first.op[2]
				p := first.secondPoolOf(victim)
				cert := p.importAlone(2, first.watermarkAt(0, 1000))
				lower := first.watermarkAt(0, 999)
				if c.importedTwice {
					p.append(poollog.Change{Watermarks: []poollog.Outcome{poollog.OutcomeOf(&cert.Sharing, lower)}})
				}
				names := map[string]manifest.ImportName{
					"ours":              cert.ImportName(),
					"another watermark": {Sharing: cert.Digest(), LowWatermark: lower},
					"another sharing":   {Sharing: manifest.Digest{1}, LowWatermark: cert.LowWatermark},
				}
				for i, own := range []id{11, 12} {
					p.frameFrom(own, victim, clearedFrame(cert.PublicKey, names[c.verdicts[i]]))
				}
				time.Sleep(time.Second)
				check := victim.stored().Validators[cert.PublicKey].Doppelganger
				if (check.State == sharedb.DoppelgangerCleared) != c.clears {
					first.Errorf("the doppelganger check is %+v", check)
				}
			})
		})
	}
}

// Our node has seen the key live. The others' nodes may be blind, so we must see a quiet epoch ourselves.
func TestNoVerdictEndsAPostponedCheck(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[2]
		p := first.secondPoolOf(victim)
		cert := p.importAlone(2, first.watermarkAt(997, 1000))
		for _, c := range []struct {
			from   duty.Epoch
			clears bool
		}{{999, false}, {998, true}} {
			if err := victim.db.Update(func(contents *sharedb.Contents) bool {
				contents.Change(cert.PublicKey, func(v *sharedb.ValidatorShares) { v.Doppelganger.Epoch = c.from })
				return true
			}); err != nil {
				first.Fatal(err)
			}
			for _, own := range []id{11, 12} {
				p.frameFrom(own, victim, clearedFrame(cert.PublicKey, cert.ImportName()))
			}
			time.Sleep(time.Second)
			if check := victim.stored().Validators[cert.PublicKey].Doppelganger; (check == sharedb.PassedCheck()) != c.clears {
				first.Errorf("the check from epoch %d is now %+v", c.from, check)
			}
		}
	})
}

// A threshold of others signs with or without us, so the votes that we see may be theirs.
func TestOnlyAThresholdOfVerdictsOutweighsASighting(t *testing.T) {
	detectedIn := func(e duty.Epoch) sharedb.DoppelgangerCheck {
		return sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: e}
	}
	for name, c := range map[string]struct {
		check  sharedb.DoppelgangerCheck
		clears bool
	}{
		"postponed":                {sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking, Epoch: 999}, true},
		"seen again from our turn": {detectedIn(998), true},
		"seen in the second epoch": {detectedIn(999), false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(first *pool) {
				victim := first.op[2]
				p := first.secondPoolOf(victim)
				cert := p.importAlone(2, first.watermarkAt(997, 1000))
				first.ok(victim.db.Update(func(contents *sharedb.Contents) bool {
					contents.Change(cert.PublicKey, func(v *sharedb.ValidatorShares) { v.Doppelganger = c.check })
					return true
				}))
				for _, own := range []id{11, 12, 12, 13} {
					p.frameFrom(own, victim, clearedFrame(cert.PublicKey, cert.ImportName()))
					time.Sleep(time.Second)
					check := victim.stored().Validators[cert.PublicKey].Doppelganger
					if (check == sharedb.PassedCheck()) != (c.clears && own == 13) {
						first.Errorf("after the verdict of %d the check is %+v", own, check)
					}
				}
			})
		})
	}
}
