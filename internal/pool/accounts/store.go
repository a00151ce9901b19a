package accounts

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Once all epochs between two multiples of one of these lengths are booked, they get a sheet of their sums.
// A year is then some 50 such sheets, and at most 510 epochs at its ends.
const (
	shortSpan duty.Epoch = 256
	longSpan  duty.Epoch = 4096
)

func isShort(span Span) bool { return span.From/shortSpan == span.To/shortSpan }

// store is a folder of sheets. A sheet appears whole or not at all, and never changes. So any number of processes may
// read and write at once, and a copy of the folder that is made meanwhile is sound.
type store struct {
	dir      string
	pool     manifest.Digest
	listings map[int]Listing // the register's, by which a sheet is known to be partial
}

func (s store) path(span Span) string {
	if span.From == span.To {
		return filepath.Join(s.dir, "epochs", fmt.Sprint(span.From-span.From%longSpan), fmt.Sprint(span.From))
	}
	return filepath.Join(s.dir, "sums", fmt.Sprintf("%d-%d", span.From, span.To))
}

func (s store) read(span Span) (*sheet, error) {
	path := s.path(span)
	found, err := readFile(path, sheetFormat)
	switch {
	case err != nil:
		return nil, err
	case found.Pool != s.pool:
		return nil, errOtherPool(path)
	case found.Span != span:
		return nil, fmt.Errorf("%s: %w, and holds %v", path, errDamaged, found.Span)
	}
	return found, s.checkHasAll(found)
}

// write saves a sheet, unless its span has a sound one. A damaged or partial one is kept under another name.
func (s store) write(fresh *sheet) error {
	path := s.path(fresh.Span)
	errBooked := errors.New("booked already")
	err := disk.Update(path, func() ([]byte, error) {
		switch _, err := s.read(fresh.Span); {
		case err == nil:
			return nil, errBooked
		case !isLost(err):
			return nil, err
		case errors.Is(err, errPartial):
			if err := os.Rename(path, path+".partial"); err != nil {
				return nil, err
			}
		case errors.Is(err, errDamaged):
			if err := os.Rename(path, path+".damaged"); err != nil {
				return nil, err
			}
		}
		return withChecksum(sheetFormat.Encode(fresh)), nil
	})
	if errors.Is(err, errBooked) {
		return nil
	}
	return err
}

func (s store) addTo(total *sums, span Span, chosen choice) error {
	found, err := s.read(span)
	if err != nil {
		return err
	}
	return total.addSheet(found, chosen)
}

// sealable returns the spans of a pool's life that are over, and so should have sheets of sums: the short ones first.
func sealable(life Span) (spans []Span) {
	for _, length := range []duty.Epoch{shortSpan, longSpan} {
		for _, span := range life.cut(length) {
			if (span.To+1)%length == 0 && span.Len() > 1 {
				spans = append(spans, span)
			}
		}
	}
	return spans
}

// seal writes a span's sums, unless it has sound ones or lacks an epoch.
func (s store) seal(ctx context.Context, span Span) error {
	if _, err := s.read(span); !isLost(err) {
		return err
	}
	total, missing, err := s.sum(ctx, span, nil)
	if err != nil || len(missing) > 0 {
		return err
	}
	return s.write(total.sheet(s.pool, span))
}

// restore works out a lost epoch as its span's sums less the other epochs, and reports whether it could.
// The pool's life began in the epoch first.
func (s store) restore(ctx context.Context, epoch, first duty.Epoch) (bool, error) {
	from := epoch - epoch%shortSpan
	around := Span{max(from, first), from + shortSpan - 1}
	var rest sums
	if err := s.addTo(&rest, around, choice{}); isLost(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	var sides []Span
	if epoch > around.From {
		sides = append(sides, Span{around.From, epoch - 1})
	}
	if epoch < around.To {
		sides = append(sides, Span{epoch + 1, around.To})
	}
	for _, side := range sides {
		others, missing, err := s.sum(ctx, side, nil)
		if err != nil || len(missing) > 0 {
			return false, err
		}
		rest.add(others, -1)
	}
	// A neighbour that was booked again from a node has lost its causes, which the sums still hold.
	for l := range rest.lines() {
		if l.explained() > l.Figures.Missed() {
			l.Causes = nil
		}
	}
	return true, s.write(rest.sheet(s.pool, Span{epoch, epoch}))
}
