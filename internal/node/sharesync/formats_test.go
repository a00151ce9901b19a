package sharesync

import (
	"bytes"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSampleMessage(t *testing.T) { samples.CheckFilled(t, MessageFormat) }

// A fleet upgrades one by one, so the format has not changed, and we write an old certificate as its release did.
func TestAMessageOfTheReleaseBeforeIsReadAndWrittenAlike(t *testing.T) {
	stored := samples.Stored(t, "key-manager-message.v2+certificate.v2+sharing.v2.cbor", nil)
	msg, err := MessageFormat.Decode(stored)
	if err != nil || !bytes.Equal(MessageFormat.Encode(msg), stored) {
		t.Errorf("it is written otherwise, or not read: %v", err)
	}
}
