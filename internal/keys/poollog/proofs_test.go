package poollog

import (
	"bytes"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestAnEntryWithoutAProofIsWrittenAsEarlierBuildsWriteIt(t *testing.T) {
	stored := samples.Stored(t, "log-entry.v2+mandate.v2.cbor", nil)
	entry, err := entryFormat.Decode(stored)
	if err != nil {
		t.Fatal(err)
	}
	if made := (Entry{entry.Height, entry.Previous, entry.HotKey, entry.Change, ""}); !bytes.Equal(entryFormat.Encode(&made), stored) {
		t.Error("it has other bytes than the sample")
	}

	proof := tbls.Proof(bytes.Repeat([]byte{0xee}, len(tbls.Proof{})))
	entry.Sharings[0].Owner = proof
	emptied := bytes.Replace(entryFormat.Encode(entry), proof[:], make([]byte, len(proof)), 1)
	if _, err := entryFormat.Decode(emptied); err == nil {
		t.Error("an entry without a proof was read in version 3")
	}
}

func TestAWatermarkThatComesBackAfterATakeoverStillCounts(t *testing.T) {
	for takeover, counts := range map[Moment]bool{0: false, 1: true} {
		s, logged := &State{Takeover: takeover}, LoggedSharing{}
		s.noteAuthor(new(LoggedSharing), Outcome{Owner: tbls.Proof{1}})
		dropped := Outcome{Watermark: duty.Watermark{Target: 50}}
		s.noteAuthor(&logged, dropped)
		logged.Watermarks = append(logged.Watermarks, dropped.Watermark)
		s.Validators = map[manifest.Digest]*Validator{{}: {Generations: []Generation{{Sharings: []LoggedSharing{logged}}}}}
		if got := s.OwnersHistory(dropped.ValidatorID, duty.Watermark{Target: 99}).Covers(dropped.Watermark); got != counts {
			t.Errorf("with the first proof under takeover %d, it counts: %v", takeover, got)
		}
	}
}
