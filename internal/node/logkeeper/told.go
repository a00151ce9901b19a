package logkeeper

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// told has the last telling of each other witness. Each is also in a file of its own, since we may restart before a
// snapshot of that witness tells us of its next vote.
type told struct {
	mu    sync.Mutex // guards the maps
	last  map[manifest.Key]*poollog.Telling
	turns map[manifest.Key]*sync.Mutex // so that no witness waits while another's telling is saved
}

// echo serves TellVote. It reads no log and takes no turn at one, so no vote waits for another.
func (c call) echo(telling poollog.Telling) (poollog.Echo, error) {
	isCaller := func(m manifest.Member) bool { return m.Identity == c.caller }
	if c.served == nil || c.served.brief() == nil || !slices.ContainsFunc(c.served.brief().witnesses, isCaller) {
		return poollog.Echo{}, errors.New("our log does not have the caller as a witness")
	}
	if !telling.IsBy(c.caller) || telling.Pool != c.pool {
		return poollog.Echo{}, errors.New("the caller has not signed that telling for this pool")
	}
	t := &c.served.told
	turn := t.turnOf(c.caller)
	turn.Lock()
	defer turn.Unlock()
	echo := telling.Echo(c.Now())
	last, err := c.lastTelling()
	if err != nil {
		return poollog.Echo{}, err
	}
	if last != nil && !telling.Follows(last) {
		echo.Forgotten = last
		return echo, nil
	}
	if err := disk.Save(c.tellingPath(), appendFramed(nil, poollog.TellingFormat.Encode(&telling))); err != nil {
		return poollog.Echo{}, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last[c.caller] = &telling
	return echo, nil
}

func (t *told) turnOf(teller manifest.Key) *sync.Mutex {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.turns == nil {
		t.turns, t.last = map[manifest.Key]*sync.Mutex{}, map[manifest.Key]*poollog.Telling{}
	}
	if t.turns[teller] == nil {
		t.turns[teller] = new(sync.Mutex)
	}
	return t.turns[teller]
}

func (c call) tellingPath() string {
	return filepath.Join(c.Folder, fmt.Sprintf("%x.%x.told", c.pool[:], c.caller[:8]))
}

// lastTelling returns nil if the caller has told us nothing. Its file is read until we have saved another.
func (c call) lastTelling() (*poollog.Telling, error) {
	t := &c.served.told
	t.mu.Lock()
	last, hasSaved := t.last[c.caller]
	t.mu.Unlock()
	if hasSaved {
		return last, nil
	}
	data, err := os.ReadFile(c.tellingPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	record, _ := firstFramed(data)
	last, err = poollog.TellingFormat.Decode(record)
	// One from a clock that was far ahead would keep its witness from voting until that time.
	if err != nil || last.Start > poollog.MomentOf(c.Now().Add(2*poollog.MaxLead)) {
		c.Log.Warn("another witness's last telling is damaged or from the future, and we pass over it", "file", c.tellingPath())
		return nil, nil
	}
	return last, nil
}
