package keyapi

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Glance is Survey for a thousand seats in one question. An operator says nearly the same of each, so a seat takes
// 17 bytes in place of 200. The question has a Mark for the newest sharing of each validator.
var Glance = declare[[]byte, Glimpse]("glance", maxEach)

// Mark is the first half of a sharing's digest.
type Mark [16]byte

// MarkOf returns a sharing's mark.
func MarkOf(sharing manifest.Digest) Mark { return Mark(sharing[:]) }

const (
	marksAtOnce = 1024
	mostLooks   = 64
	// fewSeats is how many are not worth a glance before their survey.
	fewSeats = 32
)

// Glimpse answers Glance. It comes with no proof.
type Glimpse struct {
	// Looks are holdings that name no other sharing than the one asked about. They have zero for that, and no Import.
	Looks []Holding `codec:"1,looks"`
	// Picks has for each mark the number of its look, from 1. Zero says that only Survey can tell.
	Picks   []byte `codec:"2,picks"`
	Unknown codec.Unknown
}

// NewGlimpse answers a question, given the holding whose newest sharing has a mark, or nil.
func NewGlimpse(marks []byte, holdingOf func(Mark) *Holding) (g Glimpse) {
	for mark := range slices.Chunk(marks, len(Mark{})) {
		var pick int
		if len(mark) == len(Mark{}) {
			pick = g.pick(holdingOf(Mark(mark)))
		}
		g.Picks = append(g.Picks, byte(pick))
	}
	return g
}

func (g *Glimpse) pick(h *Holding) int {
	if h == nil || len(h.Certified) != 1 || len(h.Shares) > 1 || len(h.Pending) > 0 || h.DoppelgangerDetected ||
		h.DoppelgangerMissed || h.HandoverWaits != "" {
		return 0
	}
	at := slices.IndexFunc(g.Looks, h.looksLike)
	if at < 0 && len(g.Looks) < mostLooks {
		look := h.Of(make([]manifest.Digest, 1))
		look.Import = manifest.ImportName{}
		at, g.Looks = len(g.Looks), append(g.Looks, look)
	}
	return at + 1
}

func (h *Holding) looksLike(look Holding) bool {
	flags := func(h *Holding) [8]bool {
		return [...]bool{
			len(h.Shares) > 0, h.DoppelgangerChecking, h.DoppelgangerBlocked,
			h.Fenced, h.Withdrawn, h.Uncleared, h.Unindexed, h.Uncarried,
		}
	}
	return flags(h) == flags(&look) && h.NewestFrom == look.NewestFrom && slices.Equal(h.EndedChecks, look.EndedChecks) &&
		isSame(h.SigningLimit, look.SigningLimit) && isSame(h.Stored, look.Stored) && h.HeldUntil == look.HeldUntil
}

func isSame(a, b *duty.Watermark) bool { return a == b || a != nil && b != nil && *a == *b }

// Of returns the holding that a look stands for, given a list with just the sharing.
func (h *Holding) Of(sharing []manifest.Digest) Holding {
	whole := *h
	whole.Shares, whole.Certified, whole.Newest = sharing[:min(len(h.Shares), 1)], sharing, sharing[0]
	return whole
}

// Glimpses is one operator's answers for a list of marks. The zero value has no look.
type Glimpses []Result[Glimpse]

// AskGlance asks about some marks, if they are many.
func AskGlance(conn *Conn, marks []Mark, work time.Duration) (Glimpses, error) {
	return Glance.Ask(conn, GlanceQuestions(marks), work)
}

// GlanceQuestions returns the questions about some marks, or none for a few.
func GlanceQuestions(marks []Mark) (questions [][]byte) {
	if len(marks) <= fewSeats {
		return nil
	}
	for some := range slices.Chunk(marks, marksAtOnce) {
		question := make([]byte, 0, len(some)*len(Mark{}))
		for i := range some {
			question = append(question, some[i][:]...)
		}
		questions = append(questions, question)
	}
	return questions
}

// Look returns the look for the mark at a place of the list, or nil if only Survey can tell.
func (g Glimpses) Look(place int) *Holding {
	if place/marksAtOnce >= len(g) {
		return nil
	}
	one, at := &g[place/marksAtOnce].Answer, place%marksAtOnce
	if at >= len(one.Picks) || one.Picks[at] == 0 || int(one.Picks[at]) > len(one.Looks) {
		return nil
	}
	return &one.Looks[one.Picks[at]-1]
}
