package e2e

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// lineFlood opens lines to one operator, as to a forwarder. docs/formats.md has the messages.
type lineFlood struct {
	ctx    context.Context
	victim manifest.OperatorRecord
	calls  atomic.Int64
}

func lineMessage(kind byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{kind}, uint16(len(body))), body...)
}

// again makes one call after another, until the flood ends.
func (f *lineFlood) again(key ed25519.PrivateKey, protocol string, abuse func(net.Conn)) {
	caller := p2p.Caller{Key: key, Network: f.victim.Network.GenesisValidatorsRoot, Protocol: protocol}
	for f.ctx.Err() == nil {
		raw, err := manyHosts{}.Dial(f.ctx, f.victim.Address)
		if err != nil {
			continue
		}
		keep := context.AfterFunc(f.ctx, func() { _ = raw.Close() })
		if conn, err := caller.Introduce(f.ctx, raw, f.victim.Identity[:]); err == nil {
			f.calls.Add(1)
			abuse(conn)
		}
		keep()
		_ = raw.Close()
	}
}

// hoard has a line send packets to itself and never read them, or else stop short of the end of a long message.
func hoard(key manifest.Key) func(net.Conn) {
	return func(conn net.Conn) {
		process := binary.BigEndian.AppendUint64(nil, rand.Uint64())
		_, err := conn.Write(lineMessage(1, process))
		if rand.N(2) == 0 {
			long := lineMessage(7, make([]byte, 1<<16-1))
			_, _ = conn.Write(long[:len(long)-1])
			_, err = io.Copy(io.Discard, conn)
			err = cmp.Or(err, io.EOF)
		}
		packet := lineMessage(2, slices.Concat(key[:], process, make([]byte, tunnel.MaxPacket)))
		for ; err == nil; time.Sleep(200 * time.Millisecond) {
			_, err = conn.Write(packet)
		}
	}
}

var unfinishedRequest = append(binary.BigEndian.AppendUint32(nil, 4<<20), make([]byte, 4<<20-1)...)

func askForEver(conn net.Conn) {
	_, _ = conn.Write(unfinishedRequest)
	_, _ = io.Copy(io.Discard, conn)
}

// serveMadeUpPool has an operator serve a second pool, and returns the keys that this pool has made up.
func (s *stage) serveMadeUpPool(name string, like manifest.PoolDefinition, count int) (keys []ed25519.PrivateKey) {
	like.Name, like.Operators = "hostile", slices.Clone(like.Operators)
	for i := range count {
		_, key, _ := ed25519.GenerateKey(nil)
		record := like.Operators[0]
		record.ID, record.Name, record.Address = cluster.OperatorID(100+i), fmt.Sprint("fake", i), "127.0.0.1:1"
		like.Operators = append(like.Operators, must(record.Sign(key)))
		keys = append(keys, key)
	}
	_, hotKey, _ := ed25519.GenerateKey(nil)
	s.ok(manifest.Save(s.path(name, operator.PoolsDir, "hostile.json"), must(like.Sign(hotKey))))
	return keys
}

// A stranger who knows the pool's id calls as fast as it can, and 280 keys of a second pool hoard lines and requests.
func TestAnOperatorStaysSmallAndSignsThroughAFloodOfLines(t *testing.T) {
	tier.Alone(t)
	const length, mostMiB, mostFiles = 2 * time.Minute, 300, 2500
	t.Parallel()
	takeTurn(t, stageWork+2*roomOfACore)
	s := newStage(t, "")
	s.withPool(func(p *coordinator.Pool) error {
		return p.Plan([][]cluster.OperatorID{{1, 2, 3, 4}}, planner.ValidatorOptions{})
	})
	s.succeed("pool", s.command("create"))
	s.devnet("deposit", depositFiles(s.path("pool"))[0], "--wait")
	s.devnet("validators", "--wait", "2m")
	t.Logf("before the flood: %s", must(os.ReadFile(s.path("devnet.log"))))
	s.kill("4") // so that no duty lands without the victim
	definition := must(manifest.LoadPoolDefinition(s.path("pool", folder.DefinitionFile)))
	madeUp := s.serveMadeUpPool("1", definition, 280)

	ctx, stop := context.WithCancel(t.Context())
	flood := &lineFlood{ctx: ctx, victim: definition.Operators[0]}
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	reader, note := manifest.ReaderKey(definition.ID()), lineMessage(7, make([]byte, 60_000))
	for range 4 {
		callers.Go(func() {
			flood.again(reader, p2p.ForwarderProtocol, func(conn net.Conn) { _, _ = conn.Write(note) })
		})
	}
	for i, key := range slices.Repeat(madeUp, 16) {
		callers.Go(func() {
			protocol, abuse := p2p.ForwarderProtocol, hoard(manifest.KeyOf(key))
			if i%17 == 0 {
				protocol, abuse = "", askForEver
			}
			wait.Sleep(ctx, rand.N(20*time.Second))
			flood.again(key, protocol, func(conn net.Conn) {
				abuse(conn)
				wait.Sleep(ctx, 30*time.Second) // or no line would last until it holds much
			})
		})
	}

	process := fmt.Sprint("/proc/", s.workerOf("1"))
	files := 0
	for end := time.Now().Add(length); time.Now().Before(end); {
		s.devnet("validators", "--wait", "90s") // for a new attestation
		files = max(files, len(must(os.ReadDir(process+"/fd"))))
	}
	t.Logf("after the flood: %s", must(os.ReadFile(s.path("devnet.log"))))
	peak := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(must(os.ReadFile(process + "/status")))
	mib := must(strconv.Atoi(string(peak[1]))) >> 10
	t.Logf("%d calls; the operator had %d MiB and %d open files at most", flood.calls.Load(), mib, files)
	if mib > mostMiB || files > mostFiles || files < 1000 {
		t.Errorf("want %d MiB and %d files at most, and a flood that holds 1000", mostMiB, mostFiles)
	}
}
