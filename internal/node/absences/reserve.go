package absences

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

const (
	// askEvery is the wait before a question is repeated, since a frame is lost with its link.
	askEvery = 500 * time.Millisecond
	// silentAfter is how many questions a fellow may leave unanswered. mostAsks bounds the wait for one that asks too.
	silentAfter, mostAsks = 6, 12
)

// round is one try for a reservation. The Book's mutex guards its words.
type round struct {
	draw  uint64
	words Words // of each fellow
	news  chan struct{}
}

func (r *round) note(from cluster.OperatorID, word Word) {
	if _, isFellow := r.words[from]; isFellow {
		r.words[from] = word
		wait.Signal(r.news)
	}
}

// Reserve asks the fellows, and reserves an absence if fits says that it can be borne beside their words. It returns how
// long the reservation lasts, or 0 for a no. The last call of fits has given the answer. A no ends no earlier reservation.
// A yes may come with an [ErrUnsaved].
func (b *Book) Reserve(ctx context.Context, absence time.Duration, fits func(Words) bool) (time.Duration, error) {
	if err := b.turns.Take(ctx); err != nil {
		return 0, err
	}
	defer b.turns.End()
	r := &round{draw: 1 + rand.Uint64N(math.MaxUint64), words: Words{}, news: make(chan struct{}, 1)}
	var linked []cluster.OperatorID
	for peer, hasLink := range b.Fellows() {
		r.words[peer] = Word{Silent: true, Unaware: hasLink && !b.Knows(peer)}
		if hasLink {
			linked = append(linked, peer)
		}
	}
	b.setRound(r)
	defer b.tellAll()
	defer b.setRound(nil)
	if b.Guests != nil {
		b.Guests.AwaitGuests(ctx)
	}

	for asks := 1; ; asks++ {
		words := b.ask(ctx, r, linked)
		switch {
		case ctx.Err() != nil:
			return 0, ctx.Err()
		case fits(words):
			held := b.hold(clampHold(absence))
			return held, b.save()
		case asks == mostAsks || !fits(r.atBest(words, linked, asks < silentAfter)):
			return 0, nil
		}
	}
}

func (b *Book) setRound(r *round) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.asking = r
	b.tellGuests()
}

// ask asks the fellows that have not answered, or have yet to make up their minds. It returns early once none is left.
// Any other answer stays good: whoever raises a claim after giving it will hear of ours.
func (b *Book) ask(ctx context.Context, r *round, fellows []cluster.OperatorID) Words {
	open := func() (words Words, peers []cluster.OperatorID) {
		b.mu.Lock()
		defer b.mu.Unlock()
		for _, peer := range fellows {
			if word := r.words[peer]; word.Silent || word.Draw != 0 {
				peers = append(peers, peer)
			}
		}
		return maps.Clone(r.words), peers
	}
	words, peers := open()
	question := message{Question: r.draw}.frame()
	for _, peer := range peers {
		if words[peer].Unaware {
			b.TellUnaware(peer, true)
		} else {
			b.Send(peer, question)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askEvery)
	defer cancel()
	for len(peers) > 0 && wait.ForSignal(ctx, r.news) {
		words, peers = open()
	}
	return words
}

// atBest returns what the words may yet become: those with a later draw give way to us, and the silent may answer.
// We give way to an earlier draw, so of all that ask at once, one at least waits for nobody but losers.
func (r *round) atBest(words Words, linked []cluster.OperatorID, mayAnswer bool) Words {
	best := maps.Clone(words)
	for _, peer := range linked {
		word := best[peer]
		if word.Draw > r.draw {
			word.Draw = 0
		}
		word.Silent = word.Silent && !mayAnswer
		best[peer] = word
	}
	return best
}
