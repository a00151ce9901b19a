package keeper

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A copy of the folder on this machine has the same cell, and a TPM cannot compare before it writes. So each change takes
// two writes, with a read after each: a new claim, and then a body that holds only under that claim. However late either
// write arrives, it leaves no stamp over a copy's. model/keeper/cell_test.go has the search.

// TPM is an operator's cell in its TPM. A *tpm.Cell is one.
type TPM interface {
	Read() (tpm.Contents, error)
	Put(offset int, part []byte) error
}

// CellOf returns the cell that an operator's record names, in the TPM at a path. Only that operator's identity opens it.
func CellOf(path string, index uint32, identity ed25519.PrivateKey) *tpm.Cell {
	return tpm.NewCell(path, index, derive(identity, "tpm"))
}

// A cell has a mark (1), the doubt epoch (8), the digest (32) and a claim (7). With any other mark it is blank.
// The claim is added to the digest's first bytes by exclusive or. Up to v0.3.1 it is zero.
const (
	stampMark = 1
	doubtAt   = 1
	digestAt  = 9
	claimAt   = 41
)

// underClaim adds a cell's claim to its digest, or takes it out again.
func underClaim(c tpm.Contents) tpm.Contents {
	subtle.XORBytes(c[digestAt:], c[digestAt:], c[claimAt:])
	return c
}

func decodeStamp(c tpm.Contents) (_ stamp, found bool) {
	c = underClaim(c)
	return stamp{duty.Epoch(binary.BigEndian.Uint64(c[doubtAt:])), slashing.PlanDigest(c[digestAt:])}, c[0] == stampMark
}

var (
	errContended = errors.New("a copy of this operator has written to its TPM")
	errOvertaken = errors.New("the TPM may have proven the start of a copy of this operator, so this process writes no more plans")
)

// cell is one process's use of a TPM. Only fault and isOvertaken are safe for concurrent use.
type cell struct {
	tpm               TPM
	noteTwin, onFault func()
	failure           atomic.Pointer[error] // of the last command
	overtaken         chan struct{}         // closed once a twin has written that our stamp may have proven

	mayHold  []tpm.Contents // what we have last read, and what our writes since can have made of that
	isBlank  bool           // by our own write
	mayProve bool           // it has held a stamp since we last made it blank
}

func newCell(of TPM, noteTwin, onFault func()) *cell {
	return &cell{tpm: of, noteTwin: noteTwin, onFault: onFault, overtaken: make(chan struct{})}
}

func (c *cell) fault() error {
	if err := c.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (c *cell) isOvertaken() bool {
	select {
	case <-c.overtaken:
		return true
	default:
		return false
	}
}

// note takes the outcome of a command.
func (c *cell) note(err error) error {
	if err == nil {
		c.failure.Store(nil)
		return nil
	}
	c.failure.Store(&err)
	c.onFault()
	return fmt.Errorf("the TPM is out of reach: %w", err)
}

// look reads the cell. Contents that we did not write show a twin.
func (c *cell) look() (showsTwin bool, _ error) {
	contents, err := c.tpm.Read()
	if err := c.note(err); err != nil {
		return false, err
	}
	if showsTwin = len(c.mayHold) > 0 && !slices.Contains(c.mayHold, contents); showsTwin {
		c.isBlank = false
		c.noteTwin()
		if c.mayProve && !c.isOvertaken() {
			close(c.overtaken)
		}
	}
	c.mayHold = []tpm.Contents{contents}
	c.mayProve = c.mayProve || contents[0] == stampMark
	return showsTwin, nil
}

// stamp, putStamp and putBlank each follow a look that has succeeded.
func (c *cell) stamp() (_ stamp, found bool) { return decodeStamp(c.mayHold[0]) }

func (c *cell) putStamp(s stamp) error {
	if held, found := c.stamp(); found && held == s {
		return nil
	}
	next := tpm.Contents{stampMark}
	binary.BigEndian.PutUint64(next[doubtAt:], uint64(s.doubt))
	copy(next[digestAt:], s.digest[:])
	c.isBlank, c.mayProve = false, true
	return c.change(next)
}

func (c *cell) putBlank() error {
	if c.isBlank {
		return nil
	}
	if err := c.change(tpm.Contents{}); err != nil {
		return err
	}
	c.isBlank, c.mayProve = true, false
	return nil
}

func (c *cell) change(next tpm.Contents) error {
	_, _ = rand.Read(next[claimAt:]) // it never fails
	next = underClaim(next)
	if err := c.put(claimAt, next[claimAt:]); err != nil {
		return err
	}
	return c.put(0, next[:claimAt])
}

func (c *cell) put(offset int, part []byte) error {
	after := c.mayHold[0]
	copy(after[offset:], part)
	if err := c.note(c.tpm.Put(offset, part)); err != nil {
		c.mayHold = append(c.mayHold, after)
		return err
	}
	c.mayHold = []tpm.Contents{after}
	showsTwin, err := c.look()
	if showsTwin {
		return errContended
	}
	return err
}
