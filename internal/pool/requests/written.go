package requests

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// This file has the transfers that lie in files. A multisig may take days to send one, or never do so.

// Files is where a pool has written transfers.
type Files struct {
	Dir   string       // the pool's folder; empty for none
	Store *store.Store // tells of the other folders' files; nil for none
	// Tidies lets a reading tell the store of the files that were moved away.
	Tidies bool
}

var unsentFormat = codec.Define[unsentFiles]("unsent transfers", 1) // in `pool.db`

// unsentFiles tells the folders that share a store of each other's files. It needs no signature, since a request must
// also be harmless without them: a false entry can only hold one back.
type unsentFiles struct {
	Files   []unsentFile `codec:"1,files"` // the oldest first
	Unknown codec.Unknown
}

// unsentFile has the transfers of one file that the chain does not show yet.
type unsentFile struct {
	Path      string          `codec:"1,path"`      // within the folder that has written it
	ID        manifest.Digest `codec:"2,id"`        // random, since the owner may ask for the same file once more
	Transfers []Transfer      `codec:"3,transfers"` // in the order of the file
	Unknown   codec.Unknown
}

func (f Files) markOf(file unsentFile) string {
	return filepath.Join(f.Dir, marksDir, filepath.Base(filepath.Dir(file.Path))+".unsent")
}

// copyPath has what this folder has last told the store. It serves a command that opens no store, and outlasts a lost one.
func (f Files) copyPath() string { return filepath.Join(f.Dir, marksDir, "unsent") }

func (f Files) load() (*unsentFiles, error) {
	if f.Store != nil {
		if noted, err := store.Document(f.Store, unsentFormat); noted != nil || err != nil {
			return noted, err
		}
	}
	encoded, err := os.ReadFile(f.copyPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var noted *unsentFiles
	if err == nil {
		noted, err = unsentFormat.Decode(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot be read; delete it if no top-up's file is unsent: %w", f.copyPath(), err)
	}
	return noted, nil
}

func (f Files) save(noted *unsentFiles) error {
	return errors.Join(disk.Save(f.copyPath(), unsentFormat.Encode(noted)), store.SaveDocument(f.Store, unsentFormat, noted))
}

// noted returns the store's files, but for those that this folder has written and no longer has.
func (f Files) noted() ([]unsentFile, error) {
	noted, err := f.load()
	if noted == nil {
		return nil, err
	}
	before := len(noted.Files)
	noted.Files = slices.DeleteFunc(noted.Files, func(file unsentFile) bool {
		mark, _ := os.ReadFile(f.markOf(file)) // with no mark, the file goes on counting
		_, err := os.Stat(filepath.Join(f.Dir, file.Path))
		return os.IsNotExist(err) && bytes.Equal(mark, file.ID[:])
	})
	if f.Tidies && len(noted.Files) < before {
		err = f.save(noted)
	}
	return noted.Files, err
}

// Note tells the store of a file's transfers, and has it forget those that the chain shows.
func (f Files) Note(c *Chain, path string, transfers []Transfer) error {
	files, err := f.noted()
	if err != nil {
		return err
	}
	file := unsentFile{Transfers: slices.DeleteFunc(transfers, func(t Transfer) bool { return t.Kind == TopUp && t.Total == 0 })}
	if file.Path, err = filepath.Rel(f.Dir, path); err != nil {
		return err
	}
	_, _ = rand.Read(file.ID[:]) // never fails
	c.dropDone(files)
	for i := range files {
		if files[i].Path == file.Path {
			file.ID, files[i].Transfers = files[i].ID, nil
		}
	}
	files = slices.DeleteFunc(append(files, file), func(other unsentFile) bool { return len(other.Transfers) == 0 })
	if err := disk.Save(f.markOf(file), file.ID[:]); err != nil {
		return err
	}
	return f.save(&unsentFiles{Files: files})
}

// dropDone takes from some files the transfers that the chain shows, or would ignore. It returns how much of each other
// top-up is yet to come. What a consolidation has brought meanwhile must not pass for one, so that raises its total.
func (c *Chain) dropDone(files []unsentFile) (toCome map[*Transfer]uint64) {
	isKnown := func(t Transfer) bool { return c.stake(t.Validator) != nil && c.stake(t.Target) != nil }
	brought, isCounted, isUnsure := map[duty.ValidatorIndex]uint64{}, map[duty.ValidatorIndex]bool{}, map[duty.ValidatorIndex]bool{}
	withdrawn, lastWithdrawal := map[duty.ValidatorIndex]uint64{}, map[duty.ValidatorIndex]int{}
	for i, file := range files {
		for _, t := range file.Transfers {
			switch {
			case t.Kind == Withdrawal:
				withdrawn[t.Validator], lastWithdrawal[t.Validator] = t.Gwei, i
			case t.Kind == Consolidation && !isKnown(t):
				isUnsure[t.Target] = true
			case t.Kind != Consolidation || c.takes(t) || isCounted[t.Validator]:
			case c.stake(t.Validator).goesInto(c.stake(t.Target)) || c.stake(t.Validator).Gwei < slackGwei: // or it has exited instead
				brought[t.Target], isCounted[t.Validator] = brought[t.Target]+t.Gwei, true
			}
		}
	}
	o, earlier, toCome := c.play(0), map[duty.ValidatorIndex]uint64{}, map[*Transfer]uint64{}
	for i, file := range files {
		left := make([]Transfer, 0, len(file.Transfers))
		for _, t := range file.Transfers {
			if isKnown(t) && !c.takes(t) || t.Kind == Withdrawal && i < lastWithdrawal[t.Validator] {
				continue
			}
			if left = append(left, t); t.Kind != TopUp || !isKnown(t) {
				continue
			}
			topUp := &left[len(left)-1]
			topUp.Total += brought[t.Validator]
			stake := o.kept(c.stake(t.Validator)) + earlier[t.Validator]
			gwei := min(topUp.lacking(stake, withdrawn[t.Validator]), topUp.lacking(stake, brought[t.Validator]))
			if gwei == 0 && !isUnsure[t.Validator] {
				left = left[:len(left)-1]
				continue
			}
			toCome[topUp], earlier[t.Validator] = gwei, earlier[t.Validator]+gwei
		}
		files[i].Transfers = left
	}
	return toCome
}

// lacking returns how much of a top-up a validator's stake does not show. The total may be too high by some doubtful Gwei,
// such as a withdrawal's, so the stake is held against each case. Where two look alike, the top-up counts as unsent.
func (t Transfer) lacking(stake, doubtful uint64) uint64 {
	near, short := min(t.Gwei/2, slackGwei), t.Total-min(t.Total, stake)
	lacksOnlyThose := short <= doubtful+near && (doubtful+near < t.Gwei || short > t.Gwei+near && doubtful <= short+near)
	if short <= near || lacksOnlyThose {
		return 0
	}
	return min(short, t.Gwei)
}

// writtenSet is one folder under requests/.
type writtenSet struct {
	path         string // within the pool's folder
	written      time.Time
	transactions []Transaction
}

// readSets returns the sets of some kinds, the oldest first.
func readSets(poolDir string, isWanted func(name string) bool) (all []writtenSet, _ error) {
	sets, err := os.ReadDir(filepath.Join(poolDir, Dir))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, set := range sets {
		within := filepath.Join(Dir, set.Name(), TransactionsFile)
		path := filepath.Join(poolDir, within)
		info, missing := os.Stat(path)
		if missing != nil || !isWanted(set.Name()) || filepath.Ext(set.Name()) == draftSuffix {
			continue
		}
		text, err := typed.ReadFile(path)
		if err != nil {
			return nil, err
		}
		transactions, err := typed.JSONList[Transaction](text)
		if err != nil {
			return nil, fmt.Errorf("%s is damaged; move its folder away if you will not send it: %w", path, err)
		}
		all = append(all, writtenSet{within, info.ModTime(), transactions})
	}
	slices.SortStableFunc(all, func(a, b writtenSet) int { return a.written.Compare(b.written) })
	return all, nil
}

func isOfWithdrawals(name string) bool { return strings.HasPrefix(name, Withdrawals+"-") }

// readWritten returns the files that the store has noted, after those of this folder that it has not.
func (c *Chain) readWritten(ctx context.Context, node Registry, f Files) (all []unsentFile, _ error) {
	if f.Dir == "" {
		return nil, nil
	}
	noted, err := f.noted()
	if err != nil {
		return nil, err
	}
	sets, err := readSets(f.Dir, func(name string) bool {
		return !isOfWithdrawals(name) && !slices.ContainsFunc(noted, func(file unsentFile) bool { return filepath.Dir(file.Path) == filepath.Join(Dir, name) })
	})
	if err != nil {
		return nil, err
	}
	for _, set := range sets {
		calls := make([]request.Sent, len(set.transactions))
		for i, t := range set.transactions {
			calls[i] = request.Sent{Call: t.Call(), From: t.From}
		}
		file := unsentFile{Path: set.path}
		if file.Transfers, err = c.transfersOf(ctx, node, calls); err != nil {
			return nil, err
		}
		all = append(all, file)
	}
	var indices []duty.ValidatorIndex
	for _, file := range noted {
		for _, t := range file.Transfers {
			if c.stake(t.Validator) != nil || c.stake(t.Target) != nil {
				indices = append(indices, t.Validator, t.Target)
			}
		}
	}
	return append(all, noted...), c.addOthers(ctx, node, indices)
}

// keepUnsent notes those transfers of some files that the chain would still act on.
func (c *Chain) keepUnsent(files []unsentFile) {
	for topUp, gwei := range c.dropDone(files) {
		topUp.Gwei = gwei
	}
	isIdle := func(t Transfer) bool { return t.Kind == Withdrawal || !c.takes(t) } // a withdrawal only makes room
	c.writtenInto = map[duty.ValidatorIndex]writtenHeir{}
	c.withdrawalFiles = map[duty.ValidatorIndex]string{}
	for _, file := range files {
		for _, t := range file.Transfers {
			if t.Kind == Withdrawal {
				c.withdrawalFiles[t.Validator] = file.Path
			}
		}
		if file.Transfers = slices.DeleteFunc(file.Transfers, isIdle); len(file.Transfers) > 0 {
			c.written = append(c.written, file)
		}
		for _, t := range file.Transfers {
			if _, has := c.writtenInto[t.Validator]; t.Kind == Consolidation && !has {
				c.writtenInto[t.Validator] = writtenHeir{file.Path, t.Target}
			}
		}
	}
}

// writtenHeir is the target that an unsent file gives a source.
type writtenHeir struct {
	path   string
	target duty.ValidatorIndex
}

// Without has the chain pass over a file that is about to be written again.
func (c *Chain) Without(path string) {
	c.written = slices.DeleteFunc(c.written, func(file unsentFile) bool { return file.Path != "" && strings.HasSuffix(path, file.Path) })
}

// withWritten returns the chain as it is once each file is sent.
func (c *Chain) withWritten() *Chain {
	var all []Transfer
	for _, file := range c.written {
		all = append(all, file.Transfers...)
	}
	return c.with(all...)
}

// MayBeVoided names a written withdrawal that would have the chain ignore an exit or a consolidation, if it came first.
// That is no reason to refuse, since it may have been paid long ago, and the chain keeps no trace of it.
func (c *Chain) MayBeVoided(all []Request) error {
	for _, t := range TransfersIn(all) {
		if path, has := c.withdrawalFiles[t.Validator]; has {
			return fmt.Errorf("%q withdraws from validator %d. If that is still unsent, do not send it: "+
				"the chain ignores this request while a withdrawal is pending", path, t.Validator)
		}
	}
	return nil
}

// FileThatRegisters returns an unsent file that registers a validator's own key, or "".
func (c *Chain) FileThatRegisters(key tbls.PublicKey) string {
	for _, file := range c.written {
		if slices.ContainsFunc(file.Transfers, func(t Transfer) bool {
			return t.Kind == Registration && t.Validator == t.Target && c.stake(t.Validator).Key == key
		}) {
			return file.Path
		}
	}
	return ""
}

// blameFiles returns a sentence on the newest file that has a part in a harm.
func (c *Chain) blameFiles(h Harm) string {
	for _, file := range slices.Backward(c.written) {
		if slices.ContainsFunc(file.Transfers, func(t Transfer) bool { return t.Target == h.Stake.Index || h.Heir != nil && t.Target == h.Heir.Index }) {
			if file.Path == "" {
				return ". That counts an exit that waits in the beacon node's pool"
			}
			return fmt.Sprintf(". That counts %q, which the chain does not show yet. If nobody will send it, move it away, "+
				"in the folder that wrote it", file.Path)
		}
	}
	return ". That counts the files under " + Dir + "/ that the chain does not show yet"
}
