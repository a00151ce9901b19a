package survey

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Tenure says from which epoch a generation's members answer for a validator's duties. It ends where the next begins.
type Tenure struct {
	Generation uint32     `codec:"1,generation"` // its number
	From       duty.Epoch `codec:"2,from_epoch"` // the first for which its members answer
	// Guessed says that nothing shows when it began, or whether. From is then the earliest epoch that the log allows.
	Guessed bool `codec:"100,guessed"`
	Refused bool `codec:"101,refused"` // the members found the imported key live elsewhere, and never signed
	// Unjudged says that nothing shows whether an import was refused. Such a tenure is Guessed too.
	Unjudged bool `codec:"102,unjudged"`
	Unknown  codec.Unknown
}

// FirstTenure returns that of generation 0. A generated key is the pool's from its switch on, and an imported one from the
// epoch in which the pool may first sign with it.
func FirstTenure(v *poolstate.Validator) Tenure {
	first := v.Generation(0)
	if first.Kind == poolstate.Import {
		return Tenure{From: SignsFrom(first, 0, 0)}
	}
	return Tenure{From: max(first.FirstEpoch, poolstate.Lead) - poolstate.Lead}
}

// Tenures returns those of the generations that may have begun, oldest first.
// They are settled if the members will have no more to say of the last generation.
func (k *Key) Tenures() (tenures []Tenure, isSettled bool) {
	last, begun := k.Last(), k.begun()
	if last > 0 && (k.Freed || !k.overFSay(last-1, func(*keyapi.Holding) bool { return true })) {
		begun = last // nobody can say that it has not
	}
	tenures = []Tenure{FirstTenure(k.Validator)}
	for number := uint32(1); number <= begun; number++ {
		g := k.Generation(number)
		isShown := k.Certificate(number) != nil || k.overFSay(number, func(h *keyapi.Holding) bool { return g.Has(h.Newest) })
		from := k.firstEpochOf(number)
		if g.Kind == poolstate.Import {
			from = SignsFrom(g, number, from)
		}
		tenures = append(tenures, Tenure{Generation: number, From: max(from, tenures[number-1].From), Guessed: !isShown})
	}
	isSettled = k.Freed || last == 0 || k.Certificate(last) != nil
	if k.Generation(begun).Kind == poolstate.Import && !k.Freed {
		hasPassed := k.overFSay(begun, func(h *keyapi.Holding) bool {
			return slices.ContainsFunc(h.Shares, k.Generation(begun).Has) && !h.DoppelgangerChecking && !h.DoppelgangerDetected
		})
		t := &tenures[begun]
		t.Refused = k.overFSay(begun, func(h *keyapi.Holding) bool { return h.DoppelgangerDetected })
		t.Guessed = t.Guessed || !k.overFSay(begun, func(*keyapi.Holding) bool { return true })
		isSettled = isSettled && hasPassed != t.Refused
	}
	for number := range begun + 1 {
		if k.Generation(number).Kind == poolstate.Import && (number < begun || k.Freed) {
			k.judgeEnded(&tenures[number])
		}
	}
	return tenures, isSettled
}

// judgeEnded finds out whether an import that is over had been refused.
func (k *Key) judgeEnded(t *Tenure) {
	g := k.Generation(t.Generation)
	if t.Generation < k.Last() && k.Generation(t.Generation+1).Kind == poolstate.Reshare {
		return // a member deals only shares that have passed
	}
	overFName := func(isRefused bool) bool {
		return k.overFSay(t.Generation, func(h *keyapi.Holding) bool {
			if g.Has(h.Import.Sharing) {
				return h.DoppelgangerDetected == isRefused
			}
			return slices.Contains(h.EndedChecks, manifest.EndedCheck{Generation: t.Generation, Refused: isRefused})
		})
	}
	t.Refused = overFName(true)
	// An import from before genesis has no check, and the old log's had ended before any member kept notes.
	t.Unjudged = !t.Refused && !overFName(false) && g.FirstEpoch > 0 && !g.OfOldLog()
	t.Guessed = t.Guessed || t.Unjudged
}

// overFSay reports whether so many of a generation's members say something that one of them is honest.
func (k *Key) overFSay(generation uint32, says func(*keyapi.Holding) bool) bool {
	members, count := k.Generation(generation).Members, 0
	for _, id := range members {
		if h := k.Holdings[id]; h != nil && says(h) {
			count++
		}
	}
	return count > cluster.Tolerated(len(members))
}
