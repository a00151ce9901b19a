package addressbook

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestFormat(t *testing.T) { samples.CheckFilled(t, Format) }

// recordOf returns an operator's record after a move at a time, which is also in its address.
func recordOf(operator byte, movedAt int64) manifest.OperatorRecord {
	record := manifest.OperatorRecord{Name: "alice"}
	address := fmt.Sprintf("%s:%d", strings.Repeat("h", 250), movedAt)
	record = record.MovedTo(slices.Repeat([]string{address}, 4), time.UnixMilli(movedAt))
	record, err := record.Sign(ed25519.NewKeyFromSeed(slices.Repeat([]byte{operator}, ed25519.SeedSize)))
	if err != nil {
		panic(err)
	}
	return record
}

func everybody(manifest.Key) bool { return true }

func open(t testing.TB, dir string, knows func(manifest.Key) bool) *Book {
	book, err := Open(dir, knows)
	if err != nil {
		t.Fatal(err)
	}
	return book
}

func TestAGreetingBringsEveryMoveInMessagesThatFitAFrame(t *testing.T) {
	const operators = 200
	dir := t.TempDir()
	books := []*Book{open(t, dir, everybody), open(t, t.TempDir(), everybody)}
	for operator := range byte(operators) {
		books[1].Note(recordOf(operator, 2))
	}
	for turn, message := 0, books[1].Greeting(); message != nil; turn++ {
		if len(message) > 60<<10 || turn > operators {
			t.Fatalf("message %d has %d bytes", turn, len(message))
		}
		message = books[turn%2].Hear(message)
	}
	if err := books[0].Save(); err != nil {
		t.Fatal(err)
	}
	reopened := open(t, dir, everybody)
	for operator := range byte(operators) {
		if got := reopened.Latest(recordOf(operator, 1)).MovedAt; got != 2 {
			t.Errorf("operator %d moved at %d, want 2", operator, got)
		}
	}
}

func TestABookTakesOnlyLaterSignedMovesOfItsOwnOperators(t *testing.T) {
	known := recordOf(1, 5)
	forged := recordOf(1, 9)
	forged.Address = "thief:1"
	for name, record := range map[string]manifest.OperatorRecord{
		"earlier": recordOf(1, 4), "forged": forged, "a stranger's": recordOf(2, 9),
	} {
		book := open(t, t.TempDir(), func(key manifest.Key) bool { return key == known.Identity })
		book.Note(known)
		book.News()
		book.Hear(encode(page{Records: []manifest.OperatorRecord{record}}))
		if book.News() != nil {
			t.Errorf("the book took a record that is %s", name)
		}
	}
}

func TestADamagedBookIsEmpty(t *testing.T) {
	dir := t.TempDir()
	forged := recordOf(1, 9)
	forged.Address = "thief:1"
	damaged := encode(page{Records: []manifest.OperatorRecord{forged}})
	if err := os.WriteFile(filepath.Join(dir, File), damaged, 0o600); err != nil {
		t.Fatal(err)
	}
	book, err := Open(dir, everybody)
	if err == nil || book.Greeting() != nil {
		t.Errorf("the error is %v, and the book offers %x", err, book.Greeting())
	}
}

func FuzzHear(f *testing.F) {
	record := recordOf(1, 5)
	f.Add(encode(page{Records: []manifest.OperatorRecord{record}}))
	f.Add(encode(page{Moves: []move{{record.Identity, 7}}, Wanted: []manifest.Key{record.Identity}}))
	book := open(f, f.TempDir(), everybody)
	f.Fuzz(func(t *testing.T, message []byte) {
		const fullReply = 256 << 10
		allocation.CheckWith(t, fullReply, message, func() { book.Hear(message) })
	})
}
