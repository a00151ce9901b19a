package accounts

import (
	"bytes"
	"compress/flate"
	"io"
	"reflect"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSamplesAreRead(t *testing.T) {
	samples.CheckFilled(t, sheetFormat)
	samples.CheckFilled(t, registerFormat)
	samples.CheckFilled(t, handoversFormat)
	samples.CheckFilled(t, causesFormat)
	samples.CheckFilled(t, splitFormat)
}

func sampleLines() []*line {
	every := Row{Causes: map[string]int64{"down": 2, "disk": 1}, Figures: Figures{
		AttestationsDue: 1, AttestationsMissed: 2, AttestationsWrongTarget: 3, AttestationsWrongHead: 4, AttestationsHeadUnknown: 5,
		SyncDue: 6, SyncMissed: 7, BlocksDue: 8, BlocksMissed: 9, BlocksLocal: 10, BlocksBuilder: 11, BlocksBid: 12, PayloadsMissed: 13,
		AttestationReward: 14, AttestationPenalty: -15, InactivityPenalty: -16, SyncReward: 17, SyncPenalty: -18, BlockReward: 19,
		SlashingPenalty: -20, LocalValue: 21, BuilderValue: 22, BidValue: 1 << 60, RemainderWei: 24,
	}}
	return []*line{{3, 0, 0, every}, {3, 2, 0, Row{Figures: Figures{SyncDue: 1}}}, {900, 1, 0, every}}
}

// inflated returns a sheet's lines as they are before deflating, whose output may change with Go's release.
func inflated(t testing.TB, s *sheet) []byte {
	plain, err := io.ReadAll(flate.NewReader(bytes.NewReader(s.Lines)))
	if err != nil {
		t.Fatal(err)
	}
	return plain
}

func TestLinesKeepTheirEncoding(t *testing.T) {
	written := newSheet(manifest.Digest{}, Span{}, slices.Values(sampleLines()))
	samples.Same(t, "lines.v1.bin", inflated(t, written))
	var read sums
	if err := read.addSheet(written, choice{}); err != nil || !reflect.DeepEqual(slices.Collect(read.lines()), sampleLines()) {
		t.Errorf("they come back as %v: %v", read.byPosition[3], err)
	}
}

func FuzzLines(f *testing.F) {
	f.Add(inflated(f, newSheet(manifest.Digest{}, Span{}, slices.Values(sampleLines()))))
	f.Add([]byte{0, 0, 0, 0, 1, 0x82, 0, 'a'}) // a name's length in two bytes
	f.Fuzz(func(t *testing.T, plain []byte) {
		var read, again sums
		if read.addSheet(&sheet{Lines: deflated(plain)}, choice{}) != nil {
			return
		}
		first := newSheet(manifest.Digest{}, Span{}, read.lines())
		if err := again.addSheet(first, choice{}); err != nil || !reflect.DeepEqual(first, newSheet(manifest.Digest{}, Span{}, again.lines())) {
			t.Errorf("what was read does not come back: %v", err)
		}
	})
}
