package poollog

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSampleRecords(t *testing.T) {
	samples.CheckFilled(t, mandateFormat)
	samples.CheckText(t, MandateFileFormat, samples.Fill[MandateFile]())
	samples.CheckFilled(t, entryFormat)
	samples.CheckFilled(t, DecidedFormat)
	samples.CheckFilled(t, voteFormat)
	samples.CheckFilled(t, challengeFormat)
	samples.CheckFilled(t, answerFormat)
	samples.CheckFilled(t, blankAnswerFormat)
	samples.CheckFilled(t, tellingFormat)
	samples.CheckFilled(t, stopFormat)
	samples.CheckFilled(t, loggedImportFormat)
	samples.CheckFilled(t, lastWordFormat)
	samples.CheckFilled(t, accusationFormat)
	samples.CheckFilled(t, NotesFormat)
}
