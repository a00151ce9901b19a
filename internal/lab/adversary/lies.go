package adversary

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// lies is a set of ways to lie.
type lies uint32

const (
	silent lies = 1 << iota
	equivocate
	invalidValue
	stall
	withhold
	badSignature
	badPartial
	roundSpam
	replay
	garbage
	falseHistory
	flood // mixed draws from those above
	wrongTarget
	takeFees
	falseWords
	mixed
	bait // no scenario asks for it: every Byzantine operator takes one
)

// lieNames are in the order of the bits.
var lieNames = []string{
	"silent", "equivocate", "invalid_value", "stall", "withhold", "bad_signature", "bad_partial",
	"round_spam", "replay", "garbage", "false_history", "flood", "wrong_target", "take_fees", "false_words", "mixed", "bait",
}

const (
	// bending lies send the votes and partials that an honest member would, but alter them.
	bending = equivocate | invalidValue | stall | withhold | wrongTarget | takeFees | falseWords
	// voting lies take part in the rounds. The last two need honest members to sign, so their votes are valid.
	voting = bending | badSignature | badPartial | falseHistory
)

func (l lies) has(anyOf lies) bool { return l&anyOf != 0 }

func parseLies(names []string) (l lies) {
	for _, name := range names {
		if bit := slices.Index(lieNames, name); bit >= 0 {
			l |= 1 << bit
		}
	}
	return l
}

// liesFor returns the lies that one instance is told.
func (a *adversary) liesFor(id wire.Instance) lies {
	if !a.lies.has(mixed) {
		return a.lies
	}
	if id.Kind == duty.KindEarlyReveal {
		// A leader that was silent here is passed over, and never gets to tell the lie that its proposal draws.
		return a.lies&^mixed | stall
	}
	return a.lies&^mixed | 1<<a.gangRandom(id, "mixed").IntN(slices.Index(lieNames, "flood"))
}

// gangRandom returns randomness that is the same for every member of the gang that asks the same question about the same instance.
func (a *adversary) gangRandom(id wire.Instance, question string) *rand.Rand {
	if committee := a.Cluster.Committee(id.Committee); committee != nil {
		id.Committee = committee.Seed // which, unlike its id, is the same in every run
	}
	sum := sha256.Sum256(append(id.Name(a.Cluster.Network), question...))
	return rand.New(rand.NewPCG(a.seed, binary.LittleEndian.Uint64(sum[:])))
}
