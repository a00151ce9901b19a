package doppelganger

import (
	"maps"
	"math"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Verdict is a member's word that one import of a key has passed its check. It counts only for the import that it names.
type Verdict struct {
	Key tbls.PublicKey
	On  manifest.ImportName
}

// isAwaited reports whether the verdict is on our current import, and that has not passed here.
func (w Verdict) isAwaited(c *sharedb.Contents) bool {
	v, known := c.Validators.Find(w.Key)
	return known && !v.Current().Doppelganger.Passed() && w.isOn(v.Current())
}

// canSecond reports whether the verdict is on our current import, and only an earlier release has passed that here.
func (w Verdict) canSecond(c *sharedb.Contents) bool {
	v, known := c.Validators.Find(w.Key)
	return known && v.Current().AwaitsSeconding() && w.isOn(v.Current())
}

// canBeTakenBack reports whether the verdict is on our current import, and an earlier release has passed that here.
// An import of the witnesses' log was judged at its pool's migration.
func (w Verdict) canBeTakenBack(c *sharedb.Contents) bool {
	v, known := c.Validators.Find(w.Key)
	if !known || !w.isOn(v.Current()) {
		return false
	}
	s := v.Current()
	return s.Share != nil && s.Doppelganger.Passed() && !s.FirmPass && !s.OfOldLog
}

func (w Verdict) isOn(imported *sharedb.CertifiedShare) bool {
	return w.On != manifest.ImportName{} && w.On == imported.CheckName()
}

func (w Verdict) hasMember(c *sharedb.Contents, operator manifest.Key) bool {
	return c.Validators.Get(w.Key).Current().Members.PlaceOf(operator) >= 0
}

func (w Verdict) isOfUse(c *sharedb.Contents) bool { return w.isAwaited(c) || w.canSecond(c) }

// Grounds is what a member says with its verdict: sharedb.CertifiedShare's FirmPass and LeastSource.
type Grounds struct {
	Firm        bool
	LeastSource duty.Epoch
}

// UnknownSource is the least source of a seconded pass, whose member does not know how late its check was.
const UnknownSource duty.Epoch = math.MaxUint64

// Verdicts counts the other members' verdicts. A member that was down during a check cannot repeat it: by then the chain
// shows the votes of its own committee. So it takes the firm word of f+1 members, of whom one is honest.
// Its exported fields must be set, and it is for one goroutine.
type Verdicts struct {
	ShareDB ShareDB
	MayPass Gate
	Peers   *Sightings // is told of the verdicts that would end a check
	Present func() sharedb.Present
	// Patience is how long the verdicts of all linked members take to come.
	Patience func() time.Duration

	givenBy map[Verdict]map[manifest.Key]Grounds
	firstAt map[Verdict]time.Time
}

// Count notes one operator's verdict, if that operator is a member of the import.
func (t *Verdicts) Count(from manifest.Key, w Verdict, grounds Grounds) {
	if c := t.ShareDB.Contents(); !w.isOfUse(c) || !w.hasMember(c, from) {
		return
	}
	if t.givenBy == nil {
		t.givenBy, t.firstAt = map[Verdict]map[manifest.Key]Grounds{}, map[Verdict]time.Time{}
	}
	if t.givenBy[w] == nil {
		t.givenBy[w], t.firstAt[w] = map[manifest.Key]Grounds{}, time.Now()
	}
	t.givenBy[w][from] = grounds
}

// weigh reports whether some verdicts end a check, and the least source that then holds.
//
// An earlier release may have forgiven a vote that another member has seen. So its verdict counts only among 2f+1, who can
// sign without us. A vote that we have seen ourselves was our committee's only if so many have passed the key.
// Without finality the highest least source costs votes. So seconded verdicts count only once we have waited for better ones.
func weigh(members map[manifest.Key]Grounds, imported *sharedb.CertifiedShare, now duty.Epoch, hasWaited bool) (least duty.Epoch, enough bool) {
	f, firm, bounded := imported.Members.F(), 0, 0
	for _, grounds := range members {
		if grounds.Firm && grounds.LeastSource != UnknownSource {
			firm, bounded, least = firm+1, bounded+1, max(least, grounds.LeastSource)
		} else if grounds.Firm && hasWaited {
			firm++
		}
	}
	// No check that has passed by now can need more. That bounds a liar's word, and stands in for an honest one.
	highest := sharedb.SourceBeforeCheck(now)
	if bounded <= f || least > highest {
		least = highest
	}
	return least, len(members) > 2*f || firm > f && imported.Doppelganger.State != sharedb.DoppelgangerDetected
}

// Save ends each check on which enough members have given their verdict. It also seconds each pass of an earlier release
// that 2f others share: so many can sign whatever another has seen.
func (t *Verdicts) Save() error {
	before := t.ShareDB.Contents()
	maps.DeleteFunc(t.givenBy, func(w Verdict, _ map[manifest.Key]Grounds) bool { return !w.isOfUse(before) })
	maps.DeleteFunc(t.firstAt, func(w Verdict, _ time.Time) bool { return t.givenBy[w] == nil })
	leastSources := map[Verdict]duty.Epoch{}
	var seconded []Verdict
	for w, members := range t.givenBy {
		imported := before.Validators.Get(w.Key).Current()
		if imported.AwaitsSeconding() {
			if len(members) >= 2*imported.Members.F() {
				seconded = append(seconded, w)
			}
			continue
		}
		if _, enough := weigh(members, imported, 0, true); enough {
			t.Peers.notePassed(w)
		}
		if least, enough := weigh(members, imported, t.Present().Epoch, time.Since(t.firstAt[w]) >= t.Patience()); enough {
			delete(t.givenBy, w) // if it does not pass now, we ask the members again
			if t.MayPass.check(imported) == nil {
				leastSources[w] = least
			}
		}
	}
	if len(leastSources)+len(seconded) == 0 {
		return nil
	}
	return t.ShareDB.Update(func(c *sharedb.Contents) (changed bool) {
		for _, w := range seconded {
			if w.canSecond(c) {
				c.Change(w.Key, func(v *sharedb.ValidatorShares) { v.Current().Seconded = true })
				changed = true
			}
		}
		for w, least := range leastSources {
			if w.isAwaited(c) && !c.Validators.Get(w.Key).Current().Doppelganger.SawAnother() {
				c.Change(w.Key, func(v *sharedb.ValidatorShares) {
					v.Current().SetCheck(sharedb.Passed)
					v.Current().LeastSource = max(v.Current().LeastSource, least)
				})
				changed = true
			}
		}
		return changed
	})
}
