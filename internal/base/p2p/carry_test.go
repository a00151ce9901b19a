package p2p

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
)

// The liar keeps within its own allowance, and the victim's answers go through the one honest carrier.
func TestAnswersToALiarLeaveRoomForADetour(t *testing.T) {
	t.Parallel()
	inCommittee(t, 4, func(t *testing.T, c *committee) {
		victim, far, liar := c.nodes[1], c.nodes[2], c.nodes[4]
		c.part(1, 2, time.Hour)
		c.part(4, 2, time.Hour) // as if it passed nothing on
		seek, done := carriedFrame(tagPassOn, tunnel.Party{Key: victim.self.key}, []byte{kindSeek}), make(chan struct{})
		defer close(done)
		go func() {
			for beat := time.Tick(2 * time.Millisecond); ; <-beat {
				select {
				case <-done:
					return
				default:
					liar.peers()[3].carry(0, seek)
				}
			}
		}()
		time.Sleep(15 * time.Second)
		for slot := range 3 {
			vote, block := fmt.Sprint("vote ", slot), string(make([]byte, MaxFrame-slot))
			victim.Send(2, []byte(vote))
			victim.Send(2, []byte(block))
			if time.Sleep(realTimeout); !far.has(vote) || !far.has(block) {
				t.Errorf("slot %d: the vote has come: %v; the block: %v", slot, far.has(vote), far.has(block))
			}
		}
	})
}
