package watch

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const (
	// KeptEpochs is 30 days of Ethereum's.
	KeptEpochs     = 6750
	historyVersion = 1
)

// Epoch is what is known of one epoch. A part that nobody looked at is nil. The parts never change.
type Epoch struct {
	Epoch  duty.Epoch `json:"epoch"`
	Votes  *Votes     `json:"votes,omitempty"`
	Blocks *Blocks    `json:"blocks,omitempty"`
	Gwei   *uint64    `json:"balance_gwei,omitempty"`
	Worst  *Moment    `json:"worst,omitempty"`
}

// Votes counts an epoch's attestations, by what the chain has paid for them.
type Votes struct {
	Owed     int   `json:"owed"`
	Included int   `json:"included"`
	Target   int   `json:"right_target"`
	Head     int   `json:"right_head"`
	Gwei     int64 `json:"reward_gwei"` // with the penalties taken off
	// Leak says that the chain paid nothing, since it did not finalise. Head is then not known.
	Leak bool `json:"leak,omitempty"`
}

// Blocks counts an epoch's proposals.
type Blocks struct {
	Proposed int           `json:"proposed"`
	Missed   []MissedBlock `json:"missed,omitempty"`
	Unjudged int           `json:"unjudged,omitempty"` // their slots have another proposer's block, as after a reorganisation
}

// MissedBlock is a proposal of which the chain has no block.
type MissedBlock struct {
	Slot      duty.Slot           `json:"slot"`
	Validator duty.ValidatorIndex `json:"validator"`
}

// Moment is how the validators stood at one time.
type Moment struct {
	Stopped int    `json:"stopped"`
	Unknown int    `json:"unknown"`
	Brink   int    `json:"brink"`
	Why     string `json:"why,omitempty"` // the first case of the first finding
}

func (m *Moment) worseThan(other *Moment) bool {
	if other == nil {
		return true
	}
	return cmp.Or(m.Stopped-other.Stopped, m.Unknown-other.Unknown, m.Brink-other.Brink) > 0
}

// History holds the latest epochs. It is safe for concurrent use. The zero value lives in memory only.
type History struct {
	path string
	pool manifest.Digest

	mu     sync.Mutex
	epochs []Epoch // oldest first
}

type historyFile struct {
	Version int             `json:"version"`
	Pool    manifest.Digest `json:"pool_id"`
	Epochs  []Epoch         `json:"epochs"`
}

// OpenHistory reads a pool's history from a file, or begins one there.
func OpenHistory(path string, pool manifest.Digest) (*History, error) {
	h := &History{path: path, pool: pool}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return h, h.save()
	}
	if err != nil {
		return nil, err
	}
	var file historyFile
	err = json.Unmarshal(data, &file)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s is damaged, or is no history: %w", path, err)
	case file.Pool != pool:
		return nil, fmt.Errorf("%s is not the history of this pool", path)
	case file.Version != historyVersion:
		return nil, fmt.Errorf("%s has version %d, and this build reads %d", path, file.Version, historyVersion)
	}
	h.epochs = file.Epochs
	slices.SortFunc(h.epochs, func(a, b Epoch) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return h, nil
}

func (h *History) save() error {
	if h.path == "" {
		return nil
	}
	data, err := json.Marshal(historyFile{Version: historyVersion, Pool: h.pool, Epochs: h.Last(KeptEpochs)})
	if err != nil {
		return err
	}
	return disk.Save(h.path, data)
}

// Last returns the latest epochs of which anything is known, oldest first.
func (h *History) Last(most int) []Epoch {
	h.mu.Lock()
	defer h.mu.Unlock()
	return append([]Epoch{}, h.epochs[max(0, len(h.epochs)-most):]...)
}

func (h *History) update(epoch duty.Epoch, change func(*Epoch)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	at, found := slices.BinarySearchFunc(h.epochs, epoch, func(e Epoch, n duty.Epoch) int {
		return cmp.Compare(e.Epoch, n)
	})
	if !found {
		h.epochs = slices.Insert(h.epochs, at, Epoch{Epoch: epoch})
	}
	change(&h.epochs[at])
	h.epochs = h.epochs[max(0, len(h.epochs)-KeptEpochs):]
}

// note keeps a report's balance, and the report itself if it is the worst of its epoch.
func (h *History) note(r *Report) {
	if r.Clock == nil {
		return
	}
	moment := &Moment{Stopped: r.Signing[Stopped], Unknown: r.Signing[Unknown], Brink: r.Signing[Brink]}
	if moment.worseThan(&Moment{}) && len(r.Findings) > 0 {
		moment.Why = r.Findings[0].Cases[0].Text
	}
	h.update(r.Clock.Epoch, func(e *Epoch) {
		if r.Gwei != nil {
			e.Gwei = r.Gwei
		}
		if moment.worseThan(e.Worst) {
			e.Worst = moment
		}
	})
}
