package poolcli

import (
	"context"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

// process gives a command in virtual time the end of SIGKILL. Goroutines cannot be killed. So from that instant none of
// their bytes reaches the network, and once they have ended, all that they have written since is undone.
type process struct {
	sockets.Network
	folders []string // all in which it may write
	isDead  atomic.Bool
	left    chan map[string]file // what those held at its death
}

// file is a file or a folder.
type file struct {
	mode fs.FileMode
	text string
}

func newProcess(network sockets.Network, folders ...string) *process {
	return &process{Network: network, folders: folders, left: make(chan map[string]file, 1)}
}

func (p *process) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := p.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return processConn{conn, p}, nil
}

type processConn struct {
	net.Conn
	of *process
}

func (c processConn) Write(b []byte) (int, error) {
	if c.of.isDead.Load() {
		return len(b), nil // an error would let it clean up before its files are read
	}
	return c.Conn.Write(b)
}

// kill must be followed by the end of the command's context, and then by bury.
func (p *process) kill() {
	isFirst := !p.isDead.Swap(true)
	time.Sleep(time.Nanosecond) // which passes only once every goroutine waits, so no file changes while it is read
	if isFirst {
		p.left <- p.files()
	}
	time.Sleep(time.Nanosecond) // a second caller must not end the context sooner
}

// bury puts back the files of a process that was killed. It touches no other, since a folder goes by its mark's inode.
func (p *process) bury() {
	left, now := <-p.left, p.files()
	for path := range now {
		if now[path] != left[path] {
			must(0, os.RemoveAll(path))
		}
	}
	for _, path := range slices.Sorted(maps.Keys(left)) {
		switch f := left[path]; {
		case f == now[path]:
		case f.mode.IsDir():
			must(0, os.Mkdir(path, f.mode))
		default:
			must(0, os.WriteFile(path, []byte(f.text), f.mode))
		}
	}
}

func (p *process) files() map[string]file {
	all := map[string]file{}
	for _, folder := range p.folders {
		must(0, filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
			f := file{mode: must(info, err).Mode()}
			if f.mode.IsRegular() {
				f.text = string(must(os.ReadFile(path)))
			}
			all[path] = f
			return nil
		}))
	}
	return all
}

func TestAKilledProcessLeavesNoLaterByte(t *testing.T) {
	withTable(t, func(t *table) {
		p := newProcess(t.Pool.Seams().Sockets, t.tmp)
		listener := must(p.Listen(":9191"))
		defer func() { _ = listener.Close() }()
		conn := must(p.Dial(t.T.Context(), listener.Addr().String()))
		peer := must(listener.Accept())
		defer func() { _ = peer.Close() }()
		must(conn.Write([]byte("before")))
		before := p.files()

		p.kill()
		must(conn.Write([]byte(" and after")))
		must(0, conn.Close())
		must(0, os.Rename(filepath.Join(t.tmp, "token"), filepath.Join(t.tmp, "moved")))
		must(0, os.Truncate(filepath.Join(t.tmp, "settings.csv"), 1))
		p.bury()
		if sent, _ := io.ReadAll(peer); string(sent) != "before" || !maps.Equal(p.files(), before) {
			t.T.Errorf("it has sent %q, and left %v", sent, slices.Sorted(maps.Keys(p.files())))
		}
	})
}
