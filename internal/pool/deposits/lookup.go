package deposits

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// KeysIn reads a file of deposits.
func KeysIn(path string) (keys []tbls.PublicKey, _ error) {
	all, err := readDeposits(path)
	for _, d := range all {
		keys = append(keys, d.PublicKey)
	}
	return keys, err
}

// Earlier returns the paths of the latest files of one earlier command that a recipient with no batch name gets.
// A named batch's file counts only if there is no other. That command may have been killed before it said a word.
func (l *Ledger) Earlier(to Recipient) []string {
	for _, ofBatch := range []bool{false, true} {
		for _, b := range slices.Backward(l.files[:len(l.files)-l.written]) {
			if _, unnamed := os.Stat(namePath(b.path)); ofBatch != (unnamed == nil) {
				continue
			}
			if keys, err := KeysIn(b.path); err != nil || to.Gets(keys) {
				return l.writtenWith(b)
			}
		}
	}
	return nil
}

// writtenWith returns the paths of the files that one command has written, up to this one.
func (l *Ledger) writtenWith(last batch) (paths []string) {
	text, _ := os.ReadFile(firstPath(last.path)) // a command's first file has none
	if first, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
		for _, b := range l.files {
			if first <= b.number && b.number < last.number {
				paths = append(paths, b.path)
			}
		}
	}
	return append(paths, last.path)
}

// File is a file that has some of the deposits that were looked for.
type File struct {
	Path   string
	Found  []deposit.Data
	Others int // how many further deposits it has. v0.3.0 could put several orders into one file
}

// Locate looks for first deposits in the folder's own files, and returns those files oldest first. The store's numbers
// would not do, since each folder that shares it numbers its own files. It takes only deposits that verify, since
// anybody may have edited a file.
func (l *Ledger) Locate(messages []deposit.Message) (files []File) {
	missing := map[deposit.Message]bool{}
	for _, message := range messages {
		missing[message] = true
	}
	version := l.folder.Definition.Network.GenesisForkVersion
	for i := len(l.files) - 1; i >= 0 && len(missing) > 0; i-- {
		file := File{Path: l.files[i].path}
		all, _ := readDeposits(file.Path) // a damaged file matters only if a deposit stays missing
		isValid := make([]bool, len(all))
		fanout.Cores(len(all), func(i int) {
			isValid[i] = missing[all[i].Message] && all[i].GenesisForkVersion == version && all[i].Verify() == nil
		})
		for i, d := range all {
			if isValid[i] && missing[d.Message] {
				file.Found = append(file.Found, d)
				delete(missing, d.Message)
			}
		}
		if file.Others = len(all) - len(file.Found); len(file.Found) > 0 {
			files = slices.Insert(files, 0, file)
		}
	}
	return files
}

// Find is Locate for all of some deposits, which it returns in the order of their messages.
func (l *Ledger) Find(messages []deposit.Message) (found []deposit.Data, _ error) {
	byMessage := map[deposit.Message]deposit.Data{}
	for _, file := range l.Locate(messages) {
		for _, d := range file.Found {
			byMessage[d.Message] = d
		}
	}
	for _, message := range messages {
		d, isFound := byMessage[message]
		if !isFound {
			return nil, fmt.Errorf("%s lacks the deposit of %v. It may have been handed out before, so it is not written again",
				l.folder.Path(folder.DepositsDir), message.PublicKey)
		}
		found = append(found, d)
	}
	return found, nil
}
