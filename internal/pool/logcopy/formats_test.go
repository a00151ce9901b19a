package logcopy

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSamplesAreRead(t *testing.T) {
	samples.CheckFilled(t, snapshotFormat)
	samples.CheckFilled(t, memoFormat)
}
