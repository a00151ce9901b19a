package monitor

import (
	"testing"

	"github.com/splitkey/splitkey/internal/node/profiles"
)

func TestAPeerThatLacksSharesMayMeanALostThreshold(t *testing.T) {
	for _, lacks := range []bool{false, true} {
		o := Overview{Peers: []Peer{{}, {Profile: &profiles.Profile{LacksShares: lacks}}}}
		if got := o.MayLackAThreshold(); got != lacks {
			t.Errorf("with no missed vote, and a peer that lacks shares (%v): %v", lacks, got)
		}
	}
}
