package wait

import (
	"context"
	"time"
)

const (
	// AtOnce is how many peers may be told something in one go.
	AtOnce = 128

	spreadSteps = 60
	spreadPause = 100 * time.Millisecond
	leastStep   = 16
)

// Spread calls tell for each of some peers: at once for the first AtOnce, and within six seconds for the others.
// When a large pool has the same news everywhere, a frame on every link at once would break those links.
func Spread[T any](ctx context.Context, peers []T, tell func(T)) {
	step := max(leastStep, len(peers)/spreadSteps)
	for i, peer := range peers {
		if i >= AtOnce && (i-AtOnce)%step == 0 && !Sleep(ctx, spreadPause) {
			return
		}
		tell(peer)
	}
}
