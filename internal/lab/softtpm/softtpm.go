// Package softtpm gives the lab's operators a TPM: the emulator swtpm, or a file where no process can be started.
package softtpm

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/base/tpm"
)

// Installed reports whether swtpm is on the PATH.
func Installed() bool {
	_, err := exec.LookPath("swtpm")
	return err == nil
}

// Command returns the command of an emulator that keeps its state in a folder, and listens at a socket.
func Command(state, socket string) *exec.Cmd {
	cmd := exec.Command("swtpm", "socket", "--tpm2", "--flags", "not-need-init,startup-clear",
		"--tpmstate", "dir=.", "--server", "type=unixio,path="+socket)
	cmd.Dir = state // a path among swtpm's options could not have a comma
	return cmd
}

// Await returns once an emulator listens at a socket.
func Await(socket string) error {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("unix", socket)
		if err == nil {
			return conn.Close()
		}
		if time.Since(began) > 30*time.Second {
			return fmt.Errorf("swtpm has not started: %w", err)
		}
	}
}

// Test is what Start needs of a *testing.T.
type Test interface {
	Skip(...any)
	Fatal(...any)
	Cleanup(func())
}

// Start runs a new emulator until the end of a test, and returns its socket.
func Start(t Test) (socket string) {
	if !Installed() {
		t.Skip("skipped: install swtpm to run this test")
	}
	dir, err := os.MkdirTemp("", "tpm") // a test's own folder may be too long for a socket
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	socket = filepath.Join(dir, "socket")
	cmd := Command(dir, socket)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	if err := Await(socket); err != nil {
		t.Fatal(err)
	}
	return socket
}

// File is a cell that a file outside the operator's folder stands in for.
type File string

// Read returns zeros before the first Put.
func (f File) Read() (contents tpm.Contents, _ error) {
	data, err := os.ReadFile(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	copy(contents[:], data)
	return contents, err
}

// Put changes a part of the file in one step.
func (f File) Put(offset int, part []byte) error {
	if err := os.MkdirAll(filepath.Dir(string(f)), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(string(f), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(part, int64(offset))
	return errors.Join(err, file.Close())
}
