package keymanager

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// One goroutine has the certificates of all pools. This pool's log is a pipe, so its reading does not end.
func TestAPeersCertificateWaitsOnlyAMomentForItsLog(t *testing.T) {
	t.Parallel()
	folder, definition := t.TempDir(), testpool.Definition(4)
	pool := definition.ID()
	pipe := filepath.Join(folder, fmt.Sprintf("%x.log", pool[:]))
	if err := manifest.Save(filepath.Join(folder, "pool.json"), definition); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = testpool.Must(os.OpenFile(pipe, os.O_RDWR, 0)).Close() }()
	m := &Manager{Config: Config{Logs: logkeeper.New(logkeeper.Config{Folder: folder, Self: testpool.Record(1)})}}
	cert := &manifest.Certificate{}
	cert.Pool = pool
	unbacked := make(chan int, 1)
	go func() {
		_, rest := m.sortByLog([]*manifest.Certificate{cert})
		unbacked <- len(rest)
	}()
	select {
	case count := <-unbacked:
		if count != 1 {
			t.Error("a log that is not read has backed the certificate")
		}
	case <-time.After(time.Minute):
		t.Error("it still waits for the log")
	}
}
