package slashing_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// The format is restated here, so that a change to it cannot pass unnoticed.
const (
	logName    = "slashing.log"
	headerSize = 84
	entrySize  = 137
)

var storeOwner = slashing.Owner{Network: duty.Root{1}, Identity: [32]byte{2}}

type watermarks = map[tbls.PublicKey]duty.Watermark

func noError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, fs disk.FS) *slashing.Store {
	t.Helper()
	s, err := slashing.Open(fs, storeOwner)
	noError(t, err)
	return s
}

// raiseAll lifts the first n validators to a level, and notes it in raised.
func raiseAll(s *slashing.Store, raised watermarks, n, level int) {
	for i := range n {
		key := tbls.PublicKey{byte(i), byte(i >> 8)}
		raised[key] = duty.Watermark{Source: duty.Epoch(level), Target: duty.Epoch(level + 2), Slot: duty.Slot(level*32 + i)}
		s.Raise(key, raised[key])
	}
}

func diskWith(t testing.TB, log []byte) *memdisk.Disk {
	fs := memdisk.New()
	noError(t, disk.Replace(fs, logName, log))
	return fs
}

func logOf(t testing.TB, fs disk.FS) []byte {
	log, err := fs.ReadFile(logName)
	noError(t, err)
	return log
}

// checkBetween checks that fs holds an intact store with no low watermark below low or above high.
func checkBetween(t *testing.T, when string, fs disk.FS, low, high watermarks) {
	t.Helper()
	got, err := slashing.Read(fs)
	if err != nil {
		t.Fatalf("%s: %v", when, err)
	}
	for key, f := range low {
		if got[key].Max(f) != got[key] {
			t.Fatalf("%s: %v was confirmed, and %v is on disk", when, f, got[key])
		}
	}
	for key, f := range got {
		if high[key].Max(f) != high[key] {
			t.Fatalf("%s: %v is on disk, and was never raised", when, f)
		}
	}
}

// history is a log with a rewritten part and three appends, the last of them over several sectors.
type history struct {
	log           []byte
	lastWrite     int
	before, after watermarks
}

func newHistory(t testing.TB) history {
	fs, raised := memdisk.New(), watermarks{}
	s := openStore(t, fs)
	raiseAll(s, raised, 3, 1)
	noError(t, s.Commit())
	s = openStore(t, fs)
	for _, level := range []int{2, 3} {
		raiseAll(s, raised, level, level)
		noError(t, s.Commit())
	}
	h := history{lastWrite: len(logOf(t, fs)), before: maps.Clone(raised), after: raised}
	raiseAll(s, raised, 14, 4)
	noError(t, s.Commit())
	h.log = logOf(t, fs)
	return h
}

func TestWatermarksOnlyRiseAndSurviveOnARealDisk(t *testing.T) {
	fs, err := disk.OS(t.TempDir())
	noError(t, err)
	key, want := tbls.PublicKey{1}, duty.Watermark{Source: 5, Target: 9, Slot: 1 << 40}
	s := openStore(t, fs)
	s.Raise(key, duty.Watermark{Source: 5, Target: 7})
	s.Raise(key, duty.Watermark{Source: 2, Target: 9})
	s.Raise(key, duty.Watermark{Slot: 1 << 40})
	if s.Watermark(key) != want || s.Watermark(tbls.PublicKey{2}) != (duty.Watermark{}) {
		t.Errorf("before the commit: %v", s.Watermark(key))
	}
	noError(t, errors.Join(s.Commit(), s.Close()))
	if s.Commit() == nil {
		t.Error("a closed store committed")
	}
	if s = openStore(t, fs); s.Watermark(key) != want || s.SetAside() != "" {
		t.Errorf("after a restart: %v, set aside %q", s.Watermark(key), s.SetAside())
	}
	noError(t, s.Close())
}

func TestACommitIsOneWriteAndOneSync(t *testing.T) {
	fs := memdisk.New()
	s := openStore(t, fs)
	var ops []memdisk.Kind
	fs.SetHook(func(op memdisk.Op) error { ops = append(ops, op.Kind); return nil })
	for range 2 { // the second time, nothing is new
		raiseAll(s, watermarks{}, 50, 1)
		noError(t, s.Commit())
	}
	if !slices.Equal(ops, []memdisk.Kind{memdisk.Write, memdisk.Sync}) {
		t.Errorf("operations: %v", ops)
	}
}

func TestAWriteTornAtAnyByteCostsOnlyThatWrite(t *testing.T) {
	h := newHistory(t)
	for cut := h.lastWrite; cut <= len(h.log); cut++ {
		zeroedEnd, zeroedSector := bytes.Clone(h.log), bytes.Clone(h.log)
		clear(zeroedEnd[cut:])
		clear(zeroedSector[max(h.lastWrite, cut-512):cut])
		for how, log := range map[string][]byte{"cut": h.log[:cut], "zeros from": zeroedEnd, "zeros up to": zeroedSector} {
			when, fs := fmt.Sprint(how, " ", cut), diskWith(t, log)
			checkBetween(t, when, fs, h.before, h.after)
			s, raised := openStore(t, fs), maps.Clone(h.after)
			raiseAll(s, raised, 1, 9)
			noError(t, s.Commit())
			confirmed := maps.Clone(h.before)
			confirmed[tbls.PublicKey{}] = raised[tbls.PublicKey{}]
			checkBetween(t, when+", then a commit", fs.Durable(), confirmed, raised)
		}
	}
}

func checkSetAside(t *testing.T, when string, log []byte) {
	t.Helper()
	fs := diskWith(t, log)
	if _, err := slashing.Read(fs); !errors.Is(err, slashing.ErrCorrupt) {
		t.Fatalf("%s: Read gave %v", when, err)
	}
	s := openStore(t, fs)
	if kept, _ := fs.Durable().ReadFile(s.SetAside()); s.SetAside() == "" || !bytes.Equal(kept, log) {
		t.Fatalf("%s: the file was not kept as %q", when, s.SetAside())
	}
	checkBetween(t, when, fs, nil, nil)
}

func TestEveryChangedByteIsNoticed(t *testing.T) {
	h := newHistory(t)
	for at, old := range h.log {
		for _, b := range []byte{0, 0xff, old ^ 1, old ^ 0x10, old ^ 0x80} {
			when, log := fmt.Sprintf("byte %d set to %#x", at, b), bytes.Clone(h.log)
			log[at] = b
			inEntry := (at - headerSize) % entrySize
			switch {
			case b == old:
			case b == 0 && at >= h.lastWrite && (inEntry == 0 || inEntry == entrySize-1):
				// Just what a lost sector leaves when it ends, or begins, at this byte of the last write.
				checkBetween(t, when, diskWith(t, log), h.before, h.after)
			default:
				checkSetAside(t, when, log)
			}
		}
	}
}

func TestLossOfSyncedDataIsNoTornWrite(t *testing.T) {
	h := newHistory(t)
	for cut := range headerSize + 3*entrySize {
		checkSetAside(t, fmt.Sprint("the rewritten part cut at ", cut), h.log[:cut])
	}
	for at := headerSize; at < h.lastWrite; at += entrySize {
		log := bytes.Clone(h.log)
		clear(log[at:][:512])
		checkSetAside(t, fmt.Sprint("a sector of zeros at ", at), log)
	}
}

func TestCorruptStoresNeverOverwriteEachOther(t *testing.T) {
	fs, kept := memdisk.New(), map[string]string{}
	for _, junk := range []string{"one", "two", "three"} {
		noError(t, disk.Replace(fs, logName, []byte(junk)))
		kept[openStore(t, fs).SetAside()] = junk
	}
	for name, want := range kept {
		if got, _ := fs.ReadFile(name); string(got) != want || len(kept) != 3 {
			t.Errorf("%s, one of %d, holds %q", name, len(kept), got)
		}
	}
}

func TestAForeignStoreIsRefusedAndUntouched(t *testing.T) {
	for want, at := range map[string]int{"version 5": 11, "another network": 12, "another operator": 75} {
		log := newHistory(t).log
		log[at]++
		binary.BigEndian.PutUint32(log[80:], crc32.Checksum(log[:80], crc32.MakeTable(crc32.Castagnoli)))
		log[headerSize+5]++ // damage does not make it ours
		fs := diskWith(t, log)
		if _, err := slashing.Open(fs, storeOwner); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		if !bytes.Equal(logOf(t, fs), log) || len(fs.Names()) != 1 {
			t.Errorf("%s: the folder changed to %v", want, fs.Names())
		}
	}
}

func TestAnUnreadableStoreIsNotTakenForEmpty(t *testing.T) {
	fs, broken := diskWith(t, newHistory(t).log), errors.New("I/O error")
	fs.SetHook(func(op memdisk.Op) error { return map[memdisk.Kind]error{memdisk.ReadFile: broken}[op.Kind] })
	if _, err := slashing.Open(fs, storeOwner); !errors.Is(err, broken) {
		t.Errorf("got %v", err)
	}
}

// failWrites fails count operations other than reads, from the one numbered first, and calls
// before ahead of each operation. It returns a function that tells whether any has failed.
func failWrites(fs *memdisk.Disk, first, count int, before func(when string)) func() bool {
	ops := 0
	fs.SetHook(func(op memdisk.Op) error {
		if op.Kind == memdisk.ReadFile {
			return nil
		}
		ops++
		before(fmt.Sprintf("%d failures from operation %d, power cut before %d (%s)", count, first, ops, op.Kind))
		if ops >= first && ops < first+count {
			return memdisk.ShortWrite(op.Size / 3)
		}
		return nil
	})
	return func() bool { return ops >= first }
}

func afterPowerCut(fs *memdisk.Disk, random *rand.Rand) *memdisk.Disk {
	fs = fs.Clone()
	fs.PowerCut(random)
	return fs
}

func TestConfirmedWatermarksSurviveAnyFailureAndAnyPowerCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, count := range []int{1, 2, 7} {
		for first, reached := 1, true; reached; first++ {
			fs, confirmed, raised := memdisk.New(), watermarks{}, watermarks{}
			check := func(when string) {
				checkBetween(t, when, fs.Durable(), confirmed, raised)
				for range 6 {
					checkBetween(t, when, afterPowerCut(fs, random), confirmed, raised)
				}
			}
			failed := failWrites(fs, first, count, check)
			s := openStore(t, fs)
			for level := 1; level <= 6; level++ {
				if level%3 == 0 { // a crash without a power cut: unsynced data can still be read
					s = openStore(t, fs)
				}
				raiseAll(s, raised, 14-level, level)
				if s.Commit() == nil {
					for key := range raised {
						confirmed[key] = s.Watermark(key)
					}
				}
			}
			reached = failed()
			check("at the end")
			fs.SetHook(nil)
			noError(t, s.Commit())
			for key := range raised {
				confirmed[key] = s.Watermark(key)
			}
			check("after the disk recovered")
		}
	}
}

func TestACorruptStoreIsKeptThroughAnyFailureAndAnyPowerCut(t *testing.T) {
	random, junk := rand.New(rand.NewPCG(1, 0)), []byte("junk")
	for first, reached := 1, true; reached; first++ {
		fs, raised := diskWith(t, junk), watermarks{}
		failed := failWrites(fs, first, 3, func(when string) {
			for range 20 {
				after := afterPowerCut(fs, random)
				if !slices.ContainsFunc(after.Names(), func(name string) bool {
					data, _ := after.ReadFile(name)
					return bytes.Equal(data, junk)
				}) {
					t.Fatalf("%s: the corrupt file is gone", when)
				}
			}
		})
		s := openStore(t, fs)
		raiseAll(s, raised, 2, 1)
		for tries := 0; s.Commit() != nil; tries++ {
			if tries == 3 {
				t.Fatal("the store did not recover")
			}
		}
		reached = failed()
		checkBetween(t, "recovered", fs.Durable(), raised, raised)
	}
}

func TestTheLogStaysBounded(t *testing.T) {
	const seats = 300
	fs, raised := memdisk.New(), watermarks{}
	s := openStore(t, fs)
	for level := range 50 {
		raiseAll(s, raised, seats-level, level)
		noError(t, s.Commit())
		checkBetween(t, fmt.Sprint("commit ", level), fs.Durable(), raised, raised)
		if size := len(logOf(t, fs)); size > headerSize+(2*seats+4096)*entrySize || len(fs.Names()) != 1 {
			t.Fatalf("after %d commits: %d bytes, files %v", level, size, fs.Names())
		}
	}
}

func TestWatermarkAndRaiseDoNotWaitForTheDisk(t *testing.T) {
	fs, raised := memdisk.New(), watermarks{}
	s := openStore(t, fs)
	syncing, resume := make(chan struct{}), make(chan struct{})
	fs.SetHook(func(op memdisk.Op) error {
		if op.Kind == memdisk.Sync {
			close(syncing)
			<-resume
		}
		return nil
	})
	raiseAll(s, raised, 3, 1)
	first := make(chan error)
	go func() { first <- s.Commit() }()
	select {
	case <-syncing:
	case err := <-first:
		t.Fatalf("the commit ended without an fsync: %v", err)
	}
	fs.SetHook(nil)
	raiseAll(s, raised, 2, 2)
	if got := s.Watermark(tbls.PublicKey{}); got != raised[tbls.PublicKey{}] {
		t.Errorf("during the fsync: %v", got)
	}
	close(resume)
	noError(t, s.Commit())
	checkBetween(t, "raised during a commit", fs.Durable(), raised, raised)
	noError(t, <-first)
}

func FuzzOpen(f *testing.F) {
	h := newHistory(f)
	for _, size := range []int{0, headerSize, h.lastWrite, h.lastWrite + 100} {
		f.Add(h.log[:size])
	}
	f.Fuzz(func(t *testing.T, log []byte) {
		fs := diskWith(t, log)
		allocation.Check(t, log, func() { _, _ = slashing.Read(fs) })
		before, errRead := slashing.Read(fs)
		s, err := slashing.Open(fs, storeOwner)
		if err != nil {
			return
		}
		if (s.SetAside() != "") != (errRead != nil) {
			t.Errorf("Read gave %v, and Open set aside %q", errRead, s.SetAside())
		}
		checkBetween(t, "after Open", fs.Durable(), before, before)
	})
}
