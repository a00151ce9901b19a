package izarkeys

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/samples"
)

// The tests of whole ceremonies are in package lab/virtual.

func TestSample(t *testing.T) { samples.CheckFilled(t, keyFormat) }
