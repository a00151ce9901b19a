package reseating

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// readingInterval is how often each table is read whole, beside once after each start.
const readingInterval = 24 * time.Hour

// tableCheck is what came of the last look at a table.
type tableCheck struct {
	at  time.Time
	err error
	// unsound is the file that was found so, if any. It is not read again until it changes.
	unsound fs.FileInfo
}

func (a *Agent) hasTable(h *izarkey.Holding) bool {
	a.mu.Lock()
	last, checked := a.checked[h.Certificate.Key]
	a.mu.Unlock()
	return checked && last.err == nil && a.tables.Has(&h.Certificate)
}

// lacksTable reports whether our table is known to be missing or damaged. One that is yet to be checked is neither.
func (a *Agent) lacksTable(h *izarkey.Holding) bool {
	a.mu.Lock()
	damage := a.checked[h.Certificate.Key].err
	a.mu.Unlock()
	return damage != nil || !a.tables.Has(&h.Certificate)
}

func (a *Agent) noteTable(h *izarkey.Holding, err error, unsound fs.FileInfo) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.checked[h.Certificate.Key] = tableCheck{time.Now(), err, unsound}
}

// keepTables fixes or fetches each table that is not known to be sound, the missing ones first.
func (a *Agent) keepTables(ctx context.Context) {
	held := a.held()
	a.removeErased(held)
	for _, present := range []bool{false, true} {
		for validatorID, h := range held {
			a.mu.Lock()
			isFresh := time.Since(a.checked[h.Certificate.Key].at) < readingInterval
			a.mu.Unlock()
			if ctx.Err() == nil && a.tables.Has(&h.Certificate) == present && (!isFresh || !a.hasTable(h)) {
				a.keepTable(ctx, validatorID, h)
			}
		}
	}
}

func (a *Agent) keepTable(ctx context.Context, validatorID sharedb.ValidatorID, h *izarkey.Holding) {
	a.mu.Lock()
	last := a.checked[h.Certificate.Key].unsound
	a.mu.Unlock()
	file, flaw := os.Stat(a.tables.TablePath(h.Certificate.Key))
	switch {
	case flaw != nil:
	case last != nil && os.SameFile(last, file) && last.ModTime().Equal(file.ModTime()):
		flaw = izarkey.ErrOtherTable
	default:
		wait.Sleep(ctx, a.DutiesFirst())
		flaw = a.tables.Mend(h)
	}
	if !errors.Is(flaw, izarkey.ErrOtherTable) {
		file = nil // any other failure may pass
	}
	if a.noteTable(h, flaw, file); flaw == nil {
		return
	}
	if err := a.fetchTable(ctx, validatorID, h); err != nil {
		a.noteTable(h, fmt.Errorf("%w, and no member has sent it: %w", flaw, err), file)
		return
	}
	a.noteTable(h, nil, nil)
	a.Log.Info("another member has sent us the table of a leanXMSS key", "path", a.tables.TablePath(h.Certificate.Key))
}

// fetchTable takes the cheapest way: a copy that an earlier process has fetched, the damaged entries, or a whole table.
func (a *Agent) fetchTable(ctx context.Context, validatorID sharedb.ValidatorID, h *izarkey.Holding) error {
	fetch := ceremony.Fetch{Certificate: &h.Certificate, Path: a.tables.FetchPath(h.Certificate.Key), Uplink: a.uplink}
	if _, err := os.Stat(fetch.Path); err == nil {
		err := a.tables.Install(h, fetch.Path, nil)
		if !errors.Is(err, izarkey.ErrOtherTable) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if err := os.Remove(fetch.Path); err != nil {
			return err
		}
	}
	members, sources, err := a.sourcesOf(ctx, validatorID, h)
	if err == nil && a.patchTable(ctx, h, sources) == nil {
		return nil
	}
	if err := cmp.Or(a.tables.CheckRoom(fetch.Lacking()), err); err != nil {
		return err
	}
	if _, err := disk.OS(string(a.tables)); err != nil {
		return err
	}
	for _, i := range rand.Perm(len(sources)) {
		failure := fetch.From(ctx, sources[i])
		if failure == nil {
			return a.tables.Install(h, fetch.Path, nil)
		}
		err = fmt.Errorf("operator %d: %w", members[i], failure)
	}
	return fmt.Errorf("%w; if none has a sound table, copy the pool's izar/*.table here", err)
}

func (a *Agent) sourcesOf(
	ctx context.Context, validatorID sharedb.ValidatorID, h *izarkey.Holding,
) (members []cluster.OperatorID, sources []source, _ error) {
	log := a.Logs.FinalEvenIfStopped(validatorID.Pool)
	if log == nil {
		return nil, nil, keyenv.ErrNoLog
	}
	lineups, err := h.Certificate.Lineups(log, log.Validator(validatorID.Number))
	if err != nil {
		return nil, nil, err
	}
	for _, member := range lineups.Newest().Members {
		if member.Identity != a.self {
			members = append(members, member.ID)
			sources = append(sources, func() (*keyapi.Conn, error) { return a.Logs.Call(ctx, log.Pool, log.Operators[member.ID]) })
		}
	}
	return members, sources, nil
}

// removeErased deletes the files of the keys that this process has erased from the vault. It leaves any other stray
// table alone, since the vault may be an old one.
func (a *Agent) removeErased(held map[sharedb.ValidatorID]*izarkey.Holding) {
	kept := map[xmss.PublicKey]bool{}
	for _, h := range held {
		kept[h.Certificate.Key] = true
	}
	a.mu.Lock()
	var erased []xmss.PublicKey
	for key := range a.checked {
		if !kept[key] {
			erased = append(erased, key)
			delete(a.checked, key)
		}
	}
	a.mu.Unlock()
	for _, key := range erased {
		if err := a.tables.Remove(key); err != nil {
			a.Log.Warn("the table of a leanXMSS key that has left us stays; delete it", "error", err)
		}
	}
}
