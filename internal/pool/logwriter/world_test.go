package logwriter

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

type (
	id  = cluster.OperatorID
	ids = []cluster.OperatorID
)

// world is the real log keepers of one pool's operators, on real files, in virtual time.
type world struct {
	*testing.T
	definition manifest.PoolDefinition
	pool       manifest.Digest

	mu      sync.Mutex
	folders map[id]string
	keepers map[id]*logkeeper.Keeper // nil while the operator is down
}

func inWorld(t *testing.T, operators id, script func(*world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(10 * testpool.Epoch)
		w := &world{T: t, definition: testpool.Definition(operators)}
		w.pool = w.definition.ID()
		w.folders = map[id]string{}
		w.keepers = map[id]*logkeeper.Keeper{}
		for _, operator := range testpool.IDs(1, operators) {
			w.start(operator)
		}
		// Real witnesses call each other as they start. These have no network, so a writer carries their answers.
		w.must(w.command(nil).GatherWitnesses(w.Context()))
		script(w)
	})
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) expect(err error, want string) {
	w.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		w.Errorf("got the error %v, want %q", err, want)
	}
}

// start starts an operator from its folder, or from a new one.
func (w *world) start(operator id) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.folders[operator] == "" {
		w.folders[operator] = w.TempDir()
		w.must(os.WriteFile(filepath.Join(w.folders[operator], "pool.json"), w.definition.Text(), 0o600))
	}
	w.keepers[operator] = logkeeper.New(logkeeper.Config{
		Folder: w.folders[operator], Self: testpool.Record(operator), Identity: testpool.Identity(operator),
	})
}

func (w *world) kill(operators ...id) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, operator := range operators {
		w.keepers[operator] = nil
	}
}

func (w *world) emptyDisk(operator id) {
	w.folders[operator] = ""
	w.start(operator)
}

func (w *world) keeper(operator id) *logkeeper.Keeper {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.keepers[operator]
}

func (w *world) stateAt(operator id) *poollog.State { return w.keeper(operator).State(w.pool) }

// command is a Writer with a store of its own, whose requests a test can stop.
type command struct {
	*Writer
	world *world
	// lose is asked before an operator gets a request. If it returns true, the connection breaks.
	lose func(to id, step string) bool
}

// command returns a writer with an empty store.
func (w *world) command(key ed25519.PrivateKey) *command {
	c := &command{world: w, lose: func(id, string) bool { return false }}
	log := new(testpool.Disk).Open(w.definition, time.Now)
	c.Writer = &Writer{Log: log, Key: key, Dial: c.dial, Timeout: 15 * time.Second}
	w.Cleanup(c.Close)
	return c
}

func (c *command) dial(_ context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
	keeper := c.world.keeper(to.ID)
	if keeper == nil || !keeper.Admits(manifest.KeyOf(key)) {
		return nil, errors.New("refused")
	}
	ours, theirs := net.Pipe()
	go func() {
		defer func() { _ = theirs.Close() }()
		for c.serveOne(to.ID, keeper, &keyapi.Conn{Conn: theirs}, manifest.KeyOf(key)) == nil {
		}
	}()
	return &keyapi.Conn{Conn: ours}, nil
}

func (c *command) serveOne(operator id, keeper *logkeeper.Keeper, conn *keyapi.Conn, key manifest.Key) error {
	request, err := conn.Next(30 * time.Minute)
	if err != nil {
		return err
	}
	if c.lose(operator, request.Step) || c.world.keeper(operator) != keeper {
		return io.EOF
	}
	if request.Step == keyapi.Greet.Name {
		welcome := func(keyapi.Greeting) (keyapi.Welcome, error) { return keyapi.Welcome{}, nil }
		return keyapi.Greet.Serve(conn, request, keyapi.InTurn(welcome))
	}
	_, err = keeper.Serve(c.world.Context(), conn, request, c.world.pool, key)
	return err
}

// order drafts an order for the latest state, has the guardian sign it, and appends it.
func (c *command) order(order poollog.Order) error {
	return c.Append(c.world.Context(), func(state *poollog.State) (*poollog.Change, error) {
		return &poollog.Change{Mandate: testpool.Mandate(state, order)}, nil
	})
}

func (c *command) announce(order poollog.Order) error {
	return c.Announce(c.world.Context(), *testpool.Mandate(c.Log.State(), order))
}

func (c *command) nameHotKey(key ed25519.PrivateKey) error {
	c.Sync(c.world.Context())
	return c.announce(poollog.Order{HotKey: &poollog.HotKey{Number: c.NextNumber(), Key: manifest.KeyOf(key)}})
}

func (c *command) announceTakeover(witnesses ids) error {
	state := c.Log.State()
	return c.announce(poollog.Order{Takeover: &poollog.Takeover{
		Number:     c.NextNumber(),
		KeptHeight: state.Height,
		Kept:       state.Entry,
		HotKey:     manifest.KeyOf(c.Key),
		Witnesses:  witnesses,
	}})
}

func create(ticket byte) poollog.Order {
	return testpool.Create(testpool.IDs(1, 4), manifest.Digest{ticket})
}

func admit(operators ...id) poollog.Order {
	var order poollog.Order
	for _, operator := range operators {
		order.Admit = append(order.Admit, testpool.Record(operator))
	}
	return order
}
