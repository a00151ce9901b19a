// Package deposits has the members sign what moves a validator's stake: its first deposit, a top-up, and its exit.
// It also keeps the files of deposits, so that no command hands the same deposit out twice.
package deposits

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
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
	nameFile      = "batch.txt" // beside a file that `pool create --batch` has written
	firstFile     = "first.txt" // beside each further file of one command, with the number of its first
)

// Ledger knows which first deposits were written. It goes by the folder's own files beside the store, since the store
// may be old or damaged, and a command may have been interrupted.
type Ledger struct {
	folder *folder.Folder
	notes  *folder.Notes

	rows    map[tbls.PublicKey]int  // the store's batch of each key, which anybody may have put there
	inFiles map[tbls.PublicKey]bool // of the files that were read
	found   []batch                 // those that the store does not know
	files   []batch                 // all, with no keys
	written int                     // how many of those this ledger has written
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
		for _, path := range manifest.Files(f.Path(folder.DepositsDir, entry.Name())) {
			if err := l.load(batch{number: number, path: path}, known[number]); err != nil {
				return nil, err
			}
		}
	}
	slices.SortStableFunc(l.files, func(a, b batch) int { return a.number - b.number })
	return l, nil
}

// load takes note of a file. Only the file of a batch that the store knows may be damaged.
func (l *Ledger) load(b batch, isKnown bool) error {
	l.last, l.files = max(l.last, b.number), append(l.files, b)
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

// Signed is a first deposit that the members have signed.
type Signed struct {
	deposit.Data
	ValidatorID  manifest.Digest
	FirstSharing manifest.Digest
	Order        int  // the same for the validators of one order, and higher for a later one
	MadeNow      bool // this command has made the key, so its deposit cannot have been sent
	Unstaked     bool // a beacon node has just shown that the chain has no deposit of the key
}

// Write writes each order's deposits into files of their own, and names the files in the outcome. No file is ever extended
// or written again, because its deposits could then be sent to the launchpad twice.
func (l *Ledger) Write(signed []Signed, to Recipient, outcome *report.Outcome) error {
	// Nobody may have heard yet of the batches that the store did not know.
	for ; len(l.found) > 0; l.found = l.found[1:] {
		b := l.found[0]
		if err := l.notes.AddDeposits(b.number, b.keys); err != nil {
			return err
		}
		if len(b.keys) == 0 || to.Gets(b.keys) {
			outcome.Recovered = append(outcome.Recovered, b.path)
		}
	}
	if len(signed) == 0 {
		return nil
	}
	dealtHere := l.folder.DealtHere()
	byOrder := map[int][]*Signed{}
	var sharings []manifest.Digest
	for i, s := range signed {
		byOrder[s.Order], sharings = append(byOrder[s.Order], &signed[i]), append(sharings, s.FirstSharing)
	}
	for _, order := range slices.Sorted(maps.Keys(byOrder)) {
		if err := l.writeOrder(byOrder[order], to.Batch, dealtHere, outcome); err != nil {
			return err
		}
	}
	return l.folder.UpdateDealtHere(nil, sharings)
}

// Recipient is the command that deposits are handed to.
type Recipient struct {
	Batch string // the name that it was given, if any
	// Gets reports whether a file with these keys is for that command.
	Gets func([]tbls.PublicKey) bool
}

func (l *Ledger) writeOrder(signed []*Signed, batchName string, dealtHere map[manifest.Digest]bool, outcome *report.Outcome) error {
	var ours, others []*Signed
	var resumed bool
	for _, s := range signed {
		if s.MadeNow || s.Unstaked && l.notes.Planned(s.ValidatorID) && dealtHere[s.FirstSharing] {
			ours, resumed = append(ours, s), resumed || !s.MadeNow
		} else {
			others = append(others, s) // the copy that planned or dealt it may have written this deposit too
		}
	}
	if len(ours) > 0 {
		path, err := l.writeBatch(freshFile, batchName, ours)
		if path != "" {
			outcome.AddDeposits(path, resumed)
		}
		if err != nil {
			return err
		}
	}
	if len(others) == 0 {
		return nil
	}
	path, err := l.writeBatch(recoveredFile, batchName, others)
	if err == nil {
		outcome.Recovered = append(outcome.Recovered, path)
	}
	return err
}

func (l *Ledger) writeBatch(name, batchName string, deposits []*Signed) (path string, err error) {
	l.last++
	path = l.folder.Path(folder.DepositsDir, strconv.Itoa(l.last), name)
	var first string
	if l.written > 0 {
		first = strconv.Itoa(l.files[len(l.files)-l.written].number)
	}
	if err := cmp.Or(saveLabel(namePath(path), batchName), saveLabel(firstPath(path), first)); err != nil {
		return "", err
	}
	if err := disk.SaveFrom(path, func(to *bufio.Writer) error { return writeList(to, deposits) }); err != nil {
		return "", err
	}
	l.files, l.written = append(l.files, batch{number: l.last, path: path}), l.written+1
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

// saveLabel writes a line beside a file of deposits. For no text it removes any that a killed command has left.
func saveLabel(path, text string) error {
	if text == "" {
		return os.RemoveAll(path)
	}
	return disk.Save(path, []byte(text+"\n"))
}

func firstPath(depositsPath string) string {
	return filepath.Join(filepath.Dir(depositsPath), firstFile)
}

func namePath(depositsPath string) string { return filepath.Join(filepath.Dir(depositsPath), nameFile) }
