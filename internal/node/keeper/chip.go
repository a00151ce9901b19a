package keeper

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

const (
	// burstPause is the longest pause between the commits of one burst of plans. A large operator makes dozens in an epoch.
	burstPause = time.Second
	// retryPause is how often a TPM that is out of reach is tried.
	retryPause = 5 * time.Second
)

// chip decides when a TPM is written.
type chip struct {
	current   func() (_ stamp, known bool)
	owesBlank atomic.Bool // what it holds is from before a twin
	chores    chan struct{}
	leftBlank *atomic.Bool // we have left it blank, so it proves no copy's start. It outlives the worker

	mu        sync.Mutex // held while the TPM works
	cell      *cell
	lastPlans time.Time
	owesStamp bool // it was left blank for the rest of a burst, or until there is a stamp for it
}

func newChip(of TPM, current func() (stamp, bool), noteTwin func(), leftBlank *atomic.Bool) *chip {
	c := &chip{current: current, leftBlank: leftBlank, chores: make(chan struct{}, 1)}
	c.cell = newCell(of, noteTwin, func() { wait.Signal(c.chores) })
	return c
}

func (c *chip) holdStamp(s stamp) error {
	c.leftBlank.Store(false)
	return c.cell.putStamp(s)
}

func (c *chip) holdBlank() error {
	err := c.cell.putBlank()
	c.leftBlank.Store(err == nil)
	return err
}

// refresh reads the cell before each use, and blanks it if a twin has run.
func (c *chip) refresh() error {
	if _, err := c.cell.look(); err != nil {
		return err
	}
	if _, hasStamp := c.cell.stamp(); hasStamp {
		c.leftBlank.Store(false)
	}
	if !c.owesBlank.Swap(false) {
		return nil
	}
	err := c.holdBlank()
	if err != nil {
		c.blankSoon()
	}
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
	return c.cell.stamp()
}

// beforePlans returns nil only once the TPM has the current stamp, or is blank.
func (c *chip) beforePlans(standsStill bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.refresh(); err != nil {
		return err
	}
	if c.cell.isOvertaken() {
		return errOvertaken
	}
	inBurst := time.Since(c.lastPlans) < burstPause
	c.lastPlans = time.Now()
	s, known := c.current()
	c.owesStamp = standsStill && (inBurst || !known)
	if c.owesStamp {
		wait.Signal(c.chores)
	}
	if standsStill && !c.owesStamp {
		return c.holdStamp(s)
	}
	return c.holdBlank()
}

func (c *chip) run(ctx context.Context) {
	for wait.ForSignal(ctx, c.chores) {
		pause := burstPause / 4
		if c.cell.fault() != nil {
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
	} else if s, known := c.current(); known && c.holdStamp(s) == nil {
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
	err := c.holdStamp(s)
	if c.owesBlank.Load() { // no chores follow a stop
		err = errors.Join(err, c.refresh())
	}
	return err
}
