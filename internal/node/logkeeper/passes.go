package logkeeper

import (
	"cmp"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// passesKept is how many passes of each guardian key count at once. So a thief of one guardian key gets few places,
// and pushes out no other guardian key's pass.
const passesKept = 4

// passes holds the passes that callers have shown for one pool since our start.
type passes struct {
	mu    sync.Mutex
	shown []shownPass // highest number first
}

type shownPass struct {
	manifest.Pass
	holder manifest.Key
	turn   turn
}

// ShowPass admits the holder of a key to each pool whose guardian has the pass's key. A false pass changes nothing,
// and costs one signature check at most.
func (k *Keeper) ShowPass(holder manifest.Key, pass manifest.Pass) {
	isGenuine := sync.OnceValue(func() bool { return pass.IsFor(holder) })
	for _, p := range k.pools() {
		r := p.brief()
		if r != nil && slices.Contains(r.guardianKeys(), pass.Guardian) && isGenuine() {
			p.passes.add(holder, pass)
		}
	}
}

func (ps *passes) add(holder manifest.Key, pass manifest.Pass) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	same := func(shown shownPass) bool { return shown.holder == holder && shown.Guardian == pass.Guardian }
	if slices.ContainsFunc(ps.shown, same) {
		return
	}
	ps.shown = append(ps.shown, shownPass{Pass: pass, holder: holder, turn: newTurn()})
	slices.SortStableFunc(ps.shown, func(a, b shownPass) int { return cmp.Compare(b.Number, a.Number) })
	kept := 0
	ps.shown = slices.DeleteFunc(ps.shown, func(shown shownPass) bool {
		if shown.Guardian != pass.Guardian {
			return false
		}
		kept++
		return kept > passesKept
	})
}

// turnOf returns the turn of a key that holds a pass from one of these guardian keys, or nil.
func (ps *passes) turnOf(holder manifest.Key, guardian []manifest.Key) turn {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, shown := range ps.shown {
		if shown.holder == holder && slices.Contains(guardian, shown.Guardian) {
			return shown.turn
		}
	}
	return nil
}
