package main

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
)

// runOperators makes operators that serve the pool p, beside it in a folder, and runs them until the test ends. Each logs to NAME.log there.
func (s *shell) runOperators(folder string, names ...string) {
	ports, err := machine.ReservePorts(len(names))
	s.must(err)
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(s.Context())
	s.Cleanup(func() { stop(); running.Wait(); ports.Close() })
	for i, name := range names {
		dir, pool := filepath.Join(folder, name), filepath.Join(folder, "p")
		s.ok(initOperator(name)+" --dir "+dir+" --address "+ports.Addresses[i], "")
		s.ok("serve "+pool+"/definition.json --dir "+dir, "")
		s.ok("pool add --dir "+pool+" "+dir+"/record.json", "")
		cmd := newCommand()
		cmd.SetArgs([]string{"run", "--dir", dir})
		log, err := os.Create(dir + ".log")
		s.must(err)
		cmd.SetErr(log)
		running.Go(func() { _ = cmd.ExecuteContext(ctx); _ = log.Close() })
	}
	for _, address := range ports.Addresses {
		conn, err := net.Dial("tcp", address)
		for limit := time.Now().Add(time.Minute); err != nil && time.Now().Before(limit); conn, err = net.Dial("tcp", address) {
			time.Sleep(10 * time.Millisecond)
		}
		s.must(err)
		s.must(conn.Close())
	}
}

func TestAPoolIsToldWhatItsCommandsLeave(t *testing.T) {
	s := newShell(t)
	s.ok(initPool("p"), "")
	s.runOperators(".", "a", "b", "c", "d")
	old := s.read("p/registry.json")
	s.ok("pool plan --dir p --validators 2", "")
	s.ok("pool create --dir p", "Made 2 validators")

	// A backup knows of no validator, and "all" must still mean both. They have no deposit, so the chain refuses them.
	s.write("p/registry.json", old)
	s.must(os.Remove("p/cluster.json"))
	s.fails("pool exit --dir p --all --yes", "2 of 2 validators are not done")

	s.fails("pool replace d --dir p --guardian p.guardian --guardian-password-file second", "add operators or capacity\nd gets no new seats")
	s.fails("pool plan --dir p --validators 1", "the 3 operators with room")
}

func TestAFolderMayBeNamedLikeAPattern(t *testing.T) {
	s := newShell(t)
	s.ok(initPool("[x]/p")+" --guardian guardian", "")
	s.runOperators("[x]", "a", "b", "c", "d")
	s.ok("serve --dir [x]/a", "serves 1 pool.")
	old := s.read("[x]/p/registry.json")
	create := func() string {
		s.ok("pool plan --dir [x]/p --validators 1", "")
		s.ok("pool create --dir [x]/p", "Made 1 validator")
		return s.read("[x]/p/deposits/1/deposit_data.json")
	}
	first := create()
	s.write("[x]/p/registry.json", old)
	if create() != first {
		t.Error("with a backup of its registry, the pool wrote over deposits that may not have been sent yet")
	}
}
