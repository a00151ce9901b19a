package accounts

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Operators say only how they stand now, and an epoch is booked some 20 minutes later. So what kept validators from
// signing waits in a file for each epoch, for whichever process books it.

var causesFormat = codec.Define[causesFile]("accounts causes", 1) // `accounts/causes/EPOCH`, followed by its SHA-256

type causesFile struct {
	Validators []stoppage `codec:"1,validators"` // those that could not sign in an epoch that is yet to be booked
}

type stoppage struct {
	Position int    `codec:"1,position"` // the validator's, in the pool's log
	Cause    string `codec:"2,cause"`    // a finding's name
	Seen     int    `codec:"3,seen"`     // in how many of the watch's reports
}

// causes has why some validators could not sign in one epoch: by position, how often each cause was seen.
type causes map[int]map[string]int

func (c causes) add(stoppages []stoppage) {
	for _, s := range stoppages {
		if c[s.Position] == nil {
			c[s.Position] = map[string]int{}
		}
		c[s.Position][s.Cause] += s.Seen
	}
}

func (c causes) list() (stoppages []stoppage) {
	for _, position := range slices.Sorted(maps.Keys(c)) {
		for _, cause := range slices.Sorted(maps.Keys(c[position])) {
			stoppages = append(stoppages, stoppage{position, cause, c[position][cause]})
		}
	}
	return stoppages
}

// of returns the cause that a validator had for longest, or none. In its first seconds, an outage may look like another.
func (c causes) of(position int) (longest string) {
	most := 0
	for cause, seen := range c[position] {
		if seen > most || seen == most && cause < longest {
			longest, most = cause, seen
		}
	}
	return longest
}

func (s store) causesPath(epoch duty.Epoch) string {
	return filepath.Join(s.dir, "causes", fmt.Sprint(epoch))
}

// readCauses returns none for a file that is lost. The misses are then booked as unexplained.
func (s store) readCauses(epoch duty.Epoch) (causes, error) {
	found := causes{}
	file, err := readFile(s.causesPath(epoch), causesFormat)
	if isLost(err) {
		return found, nil
	} else if err != nil {
		return nil, err
	}
	found.add(file.Validators)
	return found, nil
}

func (s store) addCauses(epoch duty.Epoch, seen causes) error {
	return disk.Update(s.causesPath(epoch), func() ([]byte, error) {
		all, err := s.readCauses(epoch)
		if err != nil {
			return nil, err
		}
		all.add(seen.list())
		return withChecksum(causesFormat.Encode(&causesFile{all.list()})), nil
	})
}

// notes has the causes that are not saved yet. It is safe for concurrent use.
type notes struct {
	mu      sync.Mutex
	unsaved map[duty.Epoch]causes
}

func (n *notes) add(epoch duty.Epoch, seen []stoppage) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.unsaved == nil {
		n.unsaved = map[duty.Epoch]causes{}
	}
	if n.unsaved[epoch] == nil {
		n.unsaved[epoch] = causes{}
	}
	n.unsaved[epoch].add(seen)
}

func (n *notes) save(s store) (failures error) {
	n.mu.Lock()
	unsaved := n.unsaved
	n.unsaved = nil
	n.mu.Unlock()
	for epoch, seen := range unsaved {
		if err := s.addCauses(epoch, seen); err != nil {
			n.add(epoch, seen.list())
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// Observe notes why some validators cannot sign now. A validator's longest cause in an epoch explains its misses in
// that epoch. Any goroutine may call it, and it waits for no disk: Run saves the notes.
func (k *Keeper) Observe(epoch duty.Epoch, stopped map[tbls.PublicKey]string) {
	roll := k.roll.Load()
	if roll == nil || len(stopped) == 0 {
		return
	}
	var seen []stoppage
	for position := range roll.Validators {
		if cause := stopped[roll.Validators[position].PublicKey]; cause != "" {
			seen = append(seen, stoppage{position, cause, 1})
		}
	}
	k.notes.add(epoch, seen)
}
