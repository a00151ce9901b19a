package keeper

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// burstPause is the longest pause between the commits of one burst of plans. A large operator makes dozens in an epoch.
	burstPause = time.Second
	// retryPause is how often a TPM that is out of reach is tried.
	retryPause = 5 * time.Second
)

// TPM is an operator's cell in its TPM. A *tpm.Cell is one.
type TPM interface {
	Read() (tpm.Contents, error)
	Write(tpm.Contents) error
}

// CellOf returns the cell that an operator's record names, in the TPM at a path. Only that operator's identity opens it.
func CellOf(path string, index uint32, identity ed25519.PrivateKey) *tpm.Cell {
	return tpm.NewCell(path, index, derive(identity, "tpm"))
}

// A cell has a mark (1), the doubt epoch (8) and the digest (32). With any other mark it is blank.
const stampMark = 1

func (s stamp) encode() (c tpm.Contents) {
	c[0] = stampMark
	binary.BigEndian.PutUint64(c[1:], uint64(s.doubt))
	copy(c[9:], s.digest[:])
	return c
}

func decodeStamp(c tpm.Contents) (_ stamp, found bool) {
	return stamp{duty.Epoch(binary.BigEndian.Uint64(c[1:])), slashing.PlanDigest(c[9:])}, c[0] == stampMark
}

// chip decides when a TPM is written.
type chip struct {
	tpm       TPM
	blank     tpm.Contents // our own, so that a copy's plan changes the cell even while no stamp is kept
	current   func() (_ stamp, known bool)
	noteTwin  func()
	failure   atomic.Pointer[error] // of the last use
	owesBlank atomic.Bool           // what it holds is from before a twin
	chores    chan struct{}
	leftBlank *atomic.Bool // we have left it blank, so it proves no copy's start. It outlives the worker

	mu        sync.Mutex    // held while the TPM works
	holds     *tpm.Contents // nil unless we know
	readAt    time.Time     // when the last read began
	lastPlans time.Time
	owesStamp bool // it was left blank for the rest of a burst, or until there is a stamp for it
}

func newChip(cell TPM, current func() (stamp, bool), noteTwin func(), leftBlank *atomic.Bool) *chip {
	var blank tpm.Contents
	_, _ = rand.Read(blank[1:]) // it never fails
	return &chip{tpm: cell, blank: blank, current: current, noteTwin: noteTwin, leftBlank: leftBlank, chores: make(chan struct{}, 1)}
}

func (c *chip) fault() error {
	if err := c.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// note takes the outcome of a read or a write.
func (c *chip) note(contents tpm.Contents, err error) error {
	if err != nil {
		c.holds = nil
		c.failure.Store(&err)
		wait.Signal(c.chores)
		return fmt.Errorf("the TPM is out of reach: %w", err)
	}
	c.holds = &contents
	c.failure.Store(nil)
	return nil
}

func (c *chip) hold(contents tpm.Contents) error {
	c.leftBlank.Store(false)
	if c.holds == nil || *c.holds != contents {
		err := c.note(contents, c.tpm.Write(contents))
		// A TPM cannot compare before it writes. If we hung since our read, a copy may have run, and this write hides that.
		if contents != c.blank && time.Since(c.readAt) > recovery.CopyDelay {
			c.noteTwin()
		}
		if err != nil {
			return err
		}
	}
	c.leftBlank.Store(contents == c.blank)
	return nil
}

// refresh reads the cell before each use, since a copy of the folder on this machine has the same cell.
// It blanks the cell if a twin has run.
func (c *chip) refresh() error {
	before := c.holds
	c.readAt = time.Now()
	if err := c.note(c.tpm.Read()); err != nil {
		return err
	}
	if _, hasStamp := decodeStamp(*c.holds); hasStamp {
		c.leftBlank.Store(false)
	}
	if before != nil && *before != *c.holds {
		c.noteTwin()
	}
	if !c.owesBlank.Load() {
		return nil
	}
	err := c.hold(c.blank)
	c.owesBlank.Store(err != nil)
	return err
}

// blankSoon never waits.
func (c *chip) blankSoon() {
	c.owesBlank.Store(true)
	wait.Signal(c.chores)
}

func (c *chip) read() (_ stamp, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.refresh() != nil {
		return stamp{}, false
	}
	return decodeStamp(*c.holds)
}

// beforePlans returns nil only once the TPM has the current stamp, or is blank.
func (c *chip) beforePlans(standsStill bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.refresh(); err != nil {
		return err
	}
	inBurst := time.Since(c.lastPlans) < burstPause
	c.lastPlans = time.Now()
	s, known := c.current()
	c.owesStamp = standsStill && (inBurst || !known)
	if c.owesStamp {
		wait.Signal(c.chores)
	}
	if standsStill && !c.owesStamp {
		return c.hold(s.encode())
	}
	return c.hold(c.blank)
}

func (c *chip) run(ctx context.Context) {
	for wait.ForSignal(ctx, c.chores) {
		pause := burstPause / 4
		if c.fault() != nil {
			pause = retryPause
		}
		if wait.Sleep(ctx, pause) {
			c.doChores()
		}
	}
}

// doChores tries a TPM that has failed, and stamps once a burst has ended. A failure asks for another round.
func (c *chip) doChores() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.refresh() != nil || !c.owesStamp {
		return
	}
	if time.Since(c.lastPlans) < burstPause {
		wait.Signal(c.chores)
	} else if s, known := c.current(); known && c.hold(s.encode()) == nil {
		c.owesStamp = false
	}
}

func (c *chip) leave() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.refresh(); err != nil {
		return err
	}
	s, known := c.current()
	if !known {
		return nil
	}
	err := c.hold(s.encode())
	if c.owesBlank.Load() { // no chores follow a stop
		err = errors.Join(err, c.refresh())
	}
	return err
}
