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

func TestAPeerThatCannotTellWhatItLacksShowsNoShares(t *testing.T) {
	for _, isSound := range []bool{false, true} {
		profile := new(profiles.Profile)
		profile.Sound = isSound
		if got := (Overview{Peers: []Peer{{ID: 2, Linked: true, Profile: profile}}}).ShowsSharesAt(2); got != isSound {
			t.Errorf("a peer that is sound (%v) counts as a holder: %v", isSound, got)
		}
	}
}
