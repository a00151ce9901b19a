package poollog

import (
	"bytes"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSampleRecords(t *testing.T) {
	samples.CheckFilled(t, mandateFormat)
	samples.CheckText(t, MandateFileFormat, samples.Fill[MandateFile]())
	samples.CheckFilled(t, entryFormat)
	samples.CheckFilled(t, DecidedFormat)
	samples.CheckFilled(t, voteFormat)
	samples.CheckFilled(t, EpilogueFormat)
	samples.CheckFilled(t, stopFormat)
	samples.CheckFilled(t, loggedImportFormat)
	samples.CheckFilled(t, accusationFormat)
}

func TestEveryStoredMandateAndEntryIsWrittenAsItWasRead(t *testing.T) {
	checkWrittenAsRead(t, mandateFormat)
	checkWrittenAsRead(t, entryFormat)
	checkWrittenAsRead(t, DecidedFormat)
	checkWrittenAsRead(t, NotesFormat)
}

func checkWrittenAsRead[T any](t *testing.T, format codec.Format[T]) {
	for name, stored := range samples.Every(t, format.Schema) {
		if read, err := format.Decode(stored); err != nil || !bytes.Equal(format.Encode(read), stored) {
			t.Errorf("%s is not written as it was read (error: %v)", name, err)
		}
	}
}

// Earlier builds stop at a mandate of version 3. And a second encoding would give one order two digests.
func TestAMandateThatNamesNoDroppedSharingHasOnlyVersion2(t *testing.T) {
	mandate := samples.Fill[Mandate]()
	mandate.Dropped = nil
	samples.Same(t, "mandate.v2.cbor", mandateFormat.Encode(&mandate))

	const header = len("\x83\x67mandate")
	inVersion3 := append(mandateFormat.Encode(&mandate), "\x05\x80"...)
	inVersion3[header], inVersion3[header+1] = 3, 0xa5
	if _, err := mandateFormat.Decode(inVersion3); err == nil || !strings.Contains(err.Error(), "canonical") {
		t.Errorf("in version 3 it gives the error %v", err)
	}
}
