// Package tpm keeps a few bytes in a TPM 2.0's non-volatile memory, which no backup of a disk takes along or puts back.
package tpm

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/google/go-tpm/tpm2"
	"github.com/google/go-tpm/tpm2/transport"
	"github.com/google/go-tpm/tpm2/transport/linuxtpm"
	"github.com/google/go-tpm/tpm2/transport/linuxudstpm"
)

// Device is where Linux offers a machine's TPM 2.0 to several programs at once.
const Device = "/dev/tpmrm0"

// patience is how long a TPM may take over a read or a write.
const patience = 3 * time.Second

// Contents is what a cell holds. A new cell holds zeros.
type Contents [48]byte

// markSize is the length of the mark, before the contents, by which we know a cell for ours.
const markSize = 16

const cellSize = markSize + len(Contents{})

// Cell is one index of one TPM. Its secret opens no index of another TPM. It is safe for concurrent use.
type Cell struct {
	path   string
	index  tpm2.TPMHandle
	secret [32]byte
	busy   chan struct{} // full while a command is under way, even one that we have given up on
}

// NewIndex draws an index from the range that is set aside for a TPM's owner.
func NewIndex() uint32 { return 0x01000000 + rand.Uint32N(0x400000) }

// NewCell names a cell in the TPM at a path, which is a device or an emulator's socket. It asks the TPM nothing.
func NewCell(path string, index uint32, secret [32]byte) *Cell {
	return &Cell{path: path, index: tpm2.TPMHandle(index), secret: secret, busy: make(chan struct{}, 1)}
}

func (c *Cell) mark() []byte {
	hash := sha256.Sum256(c.secret[:])
	return hash[:markSize]
}

// public describes the cell. A wrong secret does not count towards the TPM's lock-out, which other programs share.
func (c *Cell) public(written bool) tpm2.TPMSNVPublic {
	return tpm2.TPMSNVPublic{
		NVIndex: c.index, NameAlg: tpm2.TPMAlgSHA256, DataSize: uint16(cellSize),
		Attributes: tpm2.TPMANV{AuthWrite: true, AuthRead: true, NoDA: true, NT: tpm2.TPMNTOrdinary, Written: written},
	}
}

// Define makes the cell. The TPM's owner must have no password.
func (c *Cell) Define() error {
	_, err := c.use(func(device transport.TPM) ([]byte, error) {
		_, err := tpm2.NVDefineSpace{
			AuthHandle: tpm2.TPMRHOwner, Auth: tpm2.TPM2BAuth{Buffer: c.secret[:]}, PublicInfo: tpm2.New2B(c.public(false)),
		}.Execute(device)
		return nil, err
	})
	if err != nil {
		return err
	}
	return c.write(append(c.mark(), make([]byte, len(Contents{}))...), 0)
}

// Remove gives the cell's room back to the TPM.
func (c *Cell) Remove() error {
	_, err := c.useCell(func(device transport.TPM, cell tpm2.NamedHandle, _ tpm2.AuthHandle) ([]byte, error) {
		_, err := tpm2.NVUndefineSpace{AuthHandle: tpm2.TPMRHOwner, NVIndex: cell}.Execute(device)
		return nil, err
	})
	return err
}

// Read fails unless this is the TPM in which the cell was made.
func (c *Cell) Read() (Contents, error) {
	data, err := c.useCell(func(device transport.TPM, cell tpm2.NamedHandle, auth tpm2.AuthHandle) ([]byte, error) {
		answer, err := tpm2.NVRead{AuthHandle: auth, NVIndex: cell, Size: uint16(cellSize)}.Execute(device)
		if err != nil {
			return nil, err
		}
		data, ours := bytes.CutPrefix(answer.Data.Buffer, c.mark())
		if !ours || len(data) != len(Contents{}) {
			return nil, ErrNoCell
		}
		return data, nil
	})
	if err != nil {
		return Contents{}, err
	}
	return Contents(data), nil
}

// Put changes the contents from an offset on, and leaves the rest as it is. It returns nil once that is durable.
// After an error, the cell may hold either the old or the new.
func (c *Cell) Put(offset int, part []byte) error { return c.write(part, markSize+offset) }

func (c *Cell) write(part []byte, offset int) error {
	_, err := c.useCell(func(device transport.TPM, cell tpm2.NamedHandle, auth tpm2.AuthHandle) ([]byte, error) {
		data := tpm2.TPM2BMaxNVBuffer{Buffer: part}
		_, err := tpm2.NVWrite{AuthHandle: auth, NVIndex: cell, Data: data, Offset: uint16(offset)}.Execute(device)
		return nil, err
	})
	return err
}

// ErrNoCell says that a TPM works, but lacks the cell.
var ErrNoCell = errors.New("it is not the TPM that this operator was made with, or it has been cleared")

// useCell first looks at what the index is, so that our secret is never tried on one that could lock the TPM.
func (c *Cell) useCell(do func(transport.TPM, tpm2.NamedHandle, tpm2.AuthHandle) ([]byte, error)) ([]byte, error) {
	return c.use(func(device transport.TPM) (data []byte, err error) {
		found, err := tpm2.NVReadPublic{NVIndex: c.index}.Execute(device)
		if err == nil {
			is := func(written bool) bool { return bytes.Equal(found.NVPublic.Bytes(), tpm2.Marshal(c.public(written))) }
			if !is(true) && !is(false) {
				return nil, ErrNoCell
			}
			auth := tpm2.AuthHandle{Handle: c.index, Name: found.NVName, Auth: tpm2.PasswordAuth(c.secret[:])}
			data, err = do(device, tpm2.NamedHandle{Handle: c.index, Name: found.NVName}, auth)
		}
		if errors.Is(err, tpm2.TPMRCHandle) || errors.Is(err, tpm2.TPMRCBadAuth) {
			err = ErrNoCell
		}
		return data, err
	})
}

// use gives up on a TPM that hangs. It then sends no other command until that one has ended, so none can overtake it.
func (c *Cell) use(do func(transport.TPM) ([]byte, error)) ([]byte, error) {
	timeout := time.After(patience)
	done := make(chan error, 1)
	var data []byte
	select {
	case c.busy <- struct{}{}:
		go func() {
			defer func() { <-c.busy }()
			done <- withDevice(c.path, func(device transport.TPM) (err error) {
				data, err = do(device)
				return err
			})
		}()
		select {
		case err := <-done:
			return data, err
		case <-timeout:
		}
	case <-timeout:
	}
	return nil, fmt.Errorf("%s has not answered for %v", c.path, patience)
}

func withDevice(path string, do func(transport.TPM) error) error {
	open := linuxtpm.Open
	if info, err := os.Stat(path); err == nil && info.Mode()&os.ModeSocket != 0 {
		open = linuxudstpm.Open
	}
	device, err := open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(do(device), device.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
