package manifest_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The former members' last vote is from epoch 8 to epoch 9. With a lower source, a successor's vote could surround it.
func TestAWatermarkLiesJustOverTheLastVoteOfTheEpochBefore(t *testing.T) {
	if got, want := manifest.WatermarkOf(10, 32), (duty.Watermark{Source: 8, Target: 10, Slot: 320}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
