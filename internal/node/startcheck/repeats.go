package startcheck

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// repeatRate is how many questions are repeated in a second, in the long run.
	repeatRate = 32
	// So many may go at once while there is no hurry. With no more peers than fewPeers, they do not mind a slot's rush.
	repeatBurst = 128
	fewPeers    = 32
)

// Leisure is how long the answers about a start can wait.
type Leisure struct {
	Left   time.Duration // until a duty may need them
	InRush bool          // a slot's votes are under way, or about to be
}

// repeats pays for each question but the first on a link. A stall makes a start, so an overloaded pool would otherwise
// have each operator ask all its peers again and again, and stall on that. journal/decisions/starvation.md has the numbers.
type repeats struct{ limiter *rate.Limiter }

func newRepeats() repeats { return repeats{rate.NewLimiter(repeatRate, repeatBurst)} }

// allow takes the price of one question. One for each peer is kept back for a start that is in a hurry.
func (r repeats) allow(peers int, leisure Leisure) bool {
	r.limiter.SetBurst(repeatBurst + peers)
	hurries := leisure.Left <= time.Duration(peers)*time.Second/repeatRate
	mustWait := leisure.InRush && peers > fewPeers || r.limiter.Tokens() < float64(peers+1)
	return (hurries || !mustWait) && r.limiter.Allow()
}
