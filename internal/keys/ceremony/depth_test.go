package ceremony

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
)

// A liar has told two members that it goes deep, and the third that it does not.
func TestMembersThatDifferOnTheirDepthBeginNoBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCommittee(t, batchLeaves)
		c.goDeep = [4]bool{true, true, false, true}
		certificates, _ := c.meet(func(from, _ txmss.Seat, stream, _ int, _ []byte) bool {
			if stream != parties {
				t.Errorf("seat %d has begun a batch", from)
			}
			return stream == parties
		})
		for seat, certificate := range certificates {
			if certificate != nil {
				t.Errorf("seat %d has a certificate", seat)
			}
		}
		c.goDeep[2] = true
		c.finish(nil)
		time.Sleep(time.Minute)
	})
}
