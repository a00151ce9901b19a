// Package deposits has the members sign what moves a validator's stake: its first deposit, a top-up, and its exit.
// It also keeps the files of deposits, so that no command hands the same deposit out twice.
package deposits

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"strconv"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The names of a batch's file.
const (
	freshFile     = "deposit_data.json"
	recoveredFile = "perhaps_sent_already.json"
)

// Ledger knows which first deposits were written. It goes by the folder's own files beside the store, since the store
// may be old or damaged, and a command may have been interrupted.
type Ledger struct {
	folder *folder.Folder
	notes  *folder.Notes

	rows    map[tbls.PublicKey]int  // the store's batch of each key, which anybody may have put there
	inFiles map[tbls.PublicKey]bool // of the files that were read
	found   []batch                 // those that the store does not know
	numbers []int                   // of the batches that have folders
	latest  batch                   // the latest that it knew, when it was read
	last    int                     // the highest number in use
}

// batch is a file of deposits.
type batch struct {
	number int
	path   string
	keys   []tbls.PublicKey
}

// OpenLedger reads the store's rows, and the folder's files. Only a command that may write a deposit needs it.
func OpenLedger(f *folder.Folder, notes *folder.Notes) (*Ledger, error) {
	rows, err := f.Store.Deposits()
	if err != nil {
		return nil, err
	}
	l := &Ledger{folder: f, notes: notes, rows: rows, inFiles: map[tbls.PublicKey]bool{}}
	known := map[int]bool{}
	for _, number := range rows {
		known[number] = true
		l.last = max(l.last, number)
	}
	folders, _ := os.ReadDir(f.Path(folder.DepositsDir)) // there is none before the first deposit
	for _, entry := range folders {
		number, err := strconv.Atoi(entry.Name())
		if err != nil || number < 1 {
			continue
		}
		l.numbers = append(l.numbers, number)
		for _, path := range manifest.Files(f.Path(folder.DepositsDir, entry.Name())) {
			if err := l.load(batch{number: number, path: path}, known[number]); err != nil {
				return nil, err
			}
		}
	}
	return l, nil
}

// load takes note of a file. Only the file of a batch that the store knows may be damaged.
func (l *Ledger) load(b batch, isKnown bool) error {
	l.last = max(l.last, b.number)
	var deposits []deposit.Data
	var err error
	if !isKnown || !l.knowsAllOf(b.path) {
		deposits, err = readDeposits(b.path)
	}
	if err != nil && !isKnown {
		return err
	}
	for _, d := range deposits {
		l.inFiles[d.PublicKey] = true
		if !isKnown || l.rows[d.PublicKey] == 0 {
			b.keys = append(b.keys, d.PublicKey)
		}
	}
	if !isKnown || len(b.keys) > 0 {
		l.found = append(l.found, b)
	} else if b.number > l.latest.number {
		l.latest = b
	}
	return nil
}

// knowsAllOf reports whether a file is laid out as we write it, and each of its keys has its row and its note.
// That takes a hundredth of the time of reading the deposits.
func (l *Ledger) knowsAllOf(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	lines, entries, known := bufio.NewScanner(file), 0, 0
	lines.Buffer(make([]byte, 256<<10), 0)
	for lines.Scan() {
		entries += bytes.Count(lines.Bytes(), []byte("{"))
		var key tbls.PublicKey
		if digits, isKey := bytes.CutPrefix(lines.Bytes(), []byte("\t\t\"pubkey\": \"")); isKey && len(digits) == 2*len(key)+len(`",`) {
			if _, err := hex.Decode(key[:], digits[:2*len(key)]); err != nil || l.rows[key] == 0 || !l.notes.HasDeposit(key) {
				return false
			}
			known++
		}
	}
	return lines.Err() == nil && known == entries
}

func readDeposits(path string) ([]deposit.Data, error) {
	text, err := typed.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var deposits []deposit.Data
	if err := json.Unmarshal(text, &deposits); err != nil {
		return nil, fmt.Errorf("%s is damaged; move it away if it was never sent: %w", path, err)
	}
	return deposits, nil
}

// Written reports whether this folder, or a holder of the hot key, has written a key's deposit.
func (l *Ledger) Written(key tbls.PublicKey) bool { return l.inFiles[key] || l.notes.HasDeposit(key) }

// MayBeWritten also counts a row of the store with no seal, which may be from an earlier hot key, or be false.
func (l *Ledger) MayBeWritten(key tbls.PublicKey) bool { return l.Written(key) || l.rows[key] != 0 }

// Earlier returns the path of the latest file of deposits that the store knew when it was read, or "".
// No outcome names that file again, though its command may have been killed before it said a word.
func (l *Ledger) Earlier() string { return l.latest.path }

// Signed is a first deposit that the members have signed.
type Signed struct {
	deposit.Data
	ValidatorID  manifest.Digest
	FirstSharing manifest.Digest
	MadeNow      bool // this command has made the key, so its deposit cannot have been sent
	Unstaked     bool // a beacon node has just shown that the chain has no deposit of the key
}

// Write writes deposits, and names the files in the outcome. No batch is ever extended or written again, because its
// deposits could then be sent to the launchpad twice.
func (l *Ledger) Write(signed []Signed, outcome *report.Outcome) (err error) {
	// Nobody may have heard yet of the batches that the store did not know.
	for len(l.found) > 0 {
		if err := l.notes.AddDeposits(l.found[0].number, l.found[0].keys); err != nil {
			return err
		}
		outcome.Recovered, l.found = append(outcome.Recovered, l.found[0].path), l.found[1:]
	}
	if len(signed) == 0 {
		return nil
	}
	dealtHere := l.folder.DealtHere()
	var ours, others []*Signed
	var sharings []manifest.Digest
	for i := range signed {
		s := &signed[i]
		sharings = append(sharings, s.FirstSharing)
		if s.MadeNow || s.Unstaked && l.notes.Planned(s.ValidatorID) && dealtHere[s.FirstSharing] {
			ours = append(ours, s)
			outcome.Resumed = outcome.Resumed || !s.MadeNow
		} else {
			others = append(others, s) // the copy that planned or dealt it may have written this deposit too
		}
	}
	if len(ours) > 0 {
		if outcome.Deposits, err = l.writeBatch(freshFile, ours); err != nil {
			return err
		}
	}
	if len(others) > 0 {
		path, err := l.writeBatch(recoveredFile, others)
		if err != nil {
			return err
		}
		outcome.Recovered = append(outcome.Recovered, path)
	}
	return l.folder.UpdateDealtHere(nil, sharings)
}

func (l *Ledger) writeBatch(name string, deposits []*Signed) (path string, _ error) {
	l.last++
	l.numbers = append(l.numbers, l.last)
	path = l.folder.Path(folder.DepositsDir, strconv.Itoa(l.last), name)
	if err := disk.SaveFrom(path, func(to *bufio.Writer) error { return writeList(to, deposits) }); err != nil {
		return "", err
	}
	keys, validatorIDs := make([]tbls.PublicKey, len(deposits)), make([]manifest.Digest, len(deposits))
	for i, d := range deposits {
		keys[i], validatorIDs[i] = d.PublicKey, d.ValidatorID
	}
	return path, l.notes.AddDeposits(l.last, keys, validatorIDs...)
}

// writeList writes what json.MarshalIndent would, an entry at a time. The buffer keeps any error of its own.
func writeList(to *bufio.Writer, deposits []*Signed) error {
	before := "["
	for _, d := range deposits {
		entry, err := json.MarshalIndent(d.Data, "\t", "\t")
		if err != nil {
			return err
		}
		_, _ = fmt.Fprintf(to, "%s\n\t%s", before, entry)
		before = ","
	}
	_, err := to.WriteString("\n]\n")
	return err
}
