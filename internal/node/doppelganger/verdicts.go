package doppelganger

import (
	"maps"

	"github.com/splitkey/splitkey/internal/base/tbls"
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
	v, known := c.Validators[w.Key]
	return known && !v.Current().Doppelganger.Passed() && w.On != manifest.ImportName{} && w.On == v.Current().CheckName()
}

// countsFrom reports whether the verdict is awaited, and an operator is a member of its import.
func (w Verdict) countsFrom(c *sharedb.Contents, from manifest.Key) bool {
	return w.isAwaited(c) && c.Validators[w.Key].Current().Members.PlaceOf(from) >= 0
}

// Verdicts counts the other members' verdicts. A member that was down during a check cannot repeat it: by then the chain
// shows the votes of its own committee. So it takes the word of f+1 members, of whom one is honest.
// Its exported fields must be set, and it is for one goroutine.
type Verdicts struct {
	ShareDB ShareDB
	MayPass Gate

	givenBy map[Verdict]map[manifest.Key]bool
}

// Count notes one operator's verdict, if that operator is a member of the import.
func (t *Verdicts) Count(from manifest.Key, w Verdict) {
	if !w.countsFrom(t.ShareDB.Contents(), from) {
		return
	}
	if t.givenBy == nil {
		t.givenBy = map[Verdict]map[manifest.Key]bool{}
	}
	if t.givenBy[w] == nil {
		t.givenBy[w] = map[manifest.Key]bool{}
	}
	t.givenBy[w][from] = true
}

// isEnough reports whether so many verdicts end a check. If a vote that we have seen was our committee's, 2f+1 others have
// passed the key. Fewer prove nothing against it, since an honest member on v0.3.0 may have forgiven that vote.
func isEnough(members map[manifest.Key]bool, imported *sharedb.CertifiedShare) bool {
	if imported.Doppelganger.State == sharedb.DoppelgangerDetected {
		return len(members) > 2*imported.Members.F()
	}
	return len(members) > imported.Members.F()
}

// Save ends each check on which enough members have given their verdict.
func (t *Verdicts) Save() error {
	before := t.ShareDB.Contents()
	maps.DeleteFunc(t.givenBy, func(w Verdict, _ map[manifest.Key]bool) bool { return !w.isAwaited(before) })
	var enough []Verdict
	for w, members := range t.givenBy {
		imported := before.Validators[w.Key].Current()
		if isEnough(members, imported) {
			delete(t.givenBy, w) // if it does not pass now, we ask the members again
			if t.MayPass.check(imported) == nil {
				enough = append(enough, w)
			}
		}
	}
	if len(enough) == 0 {
		return nil
	}
	return t.ShareDB.Update(func(c *sharedb.Contents) (changed bool) {
		for _, w := range enough {
			if w.isAwaited(c) && !c.Validators[w.Key].Current().Doppelganger.SawAnother() {
				c.Change(w.Key, func(v *sharedb.ValidatorShares) { v.Current().Doppelganger = sharedb.Passed })
				changed = true
			}
		}
		return changed
	})
}
