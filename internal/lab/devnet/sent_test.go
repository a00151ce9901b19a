package devnet

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
)

func TestAPartialGetsItsOwnLastSending(t *testing.T) {
	dir := t.TempDir()
	write := func(dir string, operator uint32, partials ...record.Partial) {
		file, err := record.CreatePartials(dir, operator)
		if err == nil {
			err = errors.Join(file.Append(partials...), file.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	partial := func(ms int64, to uint32, signature byte) record.Partial {
		return record.Partial{AtMS: ms, From: 1, To: to, Kind: record.Attestation, Signature: record.Hex{signature}}
	}
	notes := filepath.Join(dir, sentDir)
	write(notes, 1, partial(10, 2, 7), partial(20, 3, 7), partial(30, 2, 8))
	write(notes, 1, partial(60, 2, 7)) // after a restart
	write(dir, 2, partial(50, 0, 7), partial(50, 0, 8), partial(70, 0, 7), partial(70, 0, 9))
	if err := stampPartials(dir); err != nil {
		t.Fatal(err)
	}
	var stamps []int64
	err := record.Lines[record.Partial]("partials/2.jsonl").Each(dir, func(p record.Partial) {
		stamps = append(stamps, p.SentMS)
	})
	if want := []int64{10, 30, 60, 0}; err != nil || !slices.Equal(stamps, want) {
		t.Errorf("got %v and %v, want %v", stamps, err, want)
	}
}
