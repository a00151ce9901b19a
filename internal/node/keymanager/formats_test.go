package keymanager

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSampleMessage(t *testing.T) { samples.CheckFilled(t, MessageFormat) }
