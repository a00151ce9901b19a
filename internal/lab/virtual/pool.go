package virtual

import (
	"context"
	"crypto/ed25519"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/devnet"
	"github.com/splitkey/splitkey/internal/lab/memnet"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/pool/claims"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Pool is the pool that made the run's validators.
type Pool struct {
	Dir  string
	Node *Node // no fault of the scenario touches it

	network  *Network
	nodeURLs []string
	host     *memnet.Host
}

// Command is what one `splitkey pool` command does with the open pool.
type Command func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error)

// Before returns a command that calls do before each of its requests for a step, with the operator that is asked.
// If do fails, the connection to that operator does.
func Before(step string, do func(cluster.OperatorID) error, command Command) Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		dial := p.Dial
		p.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
			conn, err := dial(ctx, to, key)
			if err == nil {
				conn.Conn = tappedConn{conn.Conn, step, func() error { return do(to.ID) }}
			}
			return conn, err
		}
		return command(ctx, p)
	}
}

// tappedConn sees a pool's requests. Each is one write, with its length before it.
type tappedConn struct {
	net.Conn
	step   string
	before func() error
}

func (c tappedConn) Write(b []byte) (int, error) {
	const lengthSize = 4
	request, err := keyapi.RequestFormat.Decode(b[lengthSize:])
	if err == nil && request.Step == c.step {
		err = c.before()
	}
	if err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}

func newPool(n *Network) *Pool {
	pool := &Pool{
		Dir:     n.stage.PoolDir(),
		Node:    n.newNode(machineOf(0, 1), 0),
		network: n,
		host:    n.wires.Host(machineOf(0, 0)),
	}
	pool.nodeURLs = []string{pool.Node.URL}
	return pool
}

// AddSpare gives the pool one more beacon node.
func (pool *Pool) AddSpare() *Node {
	spare := pool.network.newNode(machineOf(0, 1+len(pool.nodeURLs)), 0)
	pool.nodeURLs = append(pool.nodeURLs, spare.URL)
	return spare
}

// Copy returns the pool as a second machine has it, with a copy of the folder as it is now.
func (pool *Pool) Copy() *Pool {
	second := *pool
	second.Dir = filepath.Join(pool.network.T.TempDir(), "pool")
	pool.network.must(os.CopyFS(second.Dir, os.DirFS(pool.Dir)))
	pool.network.must(filepath.WalkDir(second.Dir, func(path string, _ fs.DirEntry, _ error) error {
		return os.Chmod(path, 0o700) // a vault or a password that others can read is refused
	}))
	return &second
}

// Try opens the pool with its guardian's key and its beacon node, runs a command, and closes the pool.
// Time passes meanwhile. The error is the command's own, and Outcome.Err tells of validators that failed.
func (pool *Pool) Try(command Command) (*report.Outcome, error) {
	n := pool.network
	n.T.Helper()
	p, err := devnet.OpenPool(pool.Dir)
	n.must(err)
	defer pool.recordChanges()
	defer func() { n.must(p.Close()) }()
	pool.connect(p)
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	outcome, err := command(ctx, p)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.commandFailed = n.commandFailed || err != nil || outcome != nil && outcome.Err() != nil
	return outcome, err
}

// Onlooker opens the pool for reading only, with no key and no lock. The caller must close the pool.
func (pool *Pool) Onlooker() (*coordinator.Pool, *beacon.Client) {
	n := pool.network
	p, err := coordinator.OpenWith(n.ctx, pool.Dir, folder.Access{ReadOnly: true})
	n.must(err)
	return p, pool.connect(p)
}

// Seams returns the network and the clock of the pool's machine.
func (pool *Pool) Seams() beacon.Seams { return beacon.Seams{Sockets: pool.host, Monotonic: monotonic} }

// connect puts an open pool on the run's network, and returns its client of the beacon nodes.
func (pool *Pool) connect(p *coordinator.Pool) *beacon.Client {
	n := pool.network
	p.Sockets = pool.host
	node, err := beacon.NewWith(pool.Seams(), pool.nodeURLs...)
	n.must(err)
	spec, err := p.ChainSpec()
	n.must(err)
	node.TakeAnyNodesForks()
	node.AwaitExecution()
	node.Require(p.Definition().Network, spec)
	node.KnowIzarKeys(p.IzarKeys)
	p.Beacon = node
	n.must(devnet.ConnectExecution(p, pool.host, pool.Node.URL))
	return node
}

// Do is Try for a command that must succeed for every validator.
func (pool *Pool) Do(command Command) {
	t := pool.network.T
	t.Helper()
	outcome, err := pool.Try(command)
	if err != nil {
		t.Fatalf("the pool's command: %v", err)
	}
	if outcome != nil && outcome.Err() != nil {
		t.Fatalf("the pool's command: %v\n%v", outcome.Err(), outcome)
	}
}

// Log returns what the chain's records of the pool fold to, at the head.
func (pool *Pool) Log() *poolstate.State {
	definition, err := manifest.LoadPoolDefinition(filepath.Join(pool.Dir, folder.DefinitionFile))
	pool.network.must(err)
	return pool.network.LogOf(definition)
}

// LogOf is Pool.Log for any pool.
func (n *Network) LogOf(definition manifest.PoolDefinition) *poolstate.State {
	log := clusterfile.Log{Definition: definition, Genesis: uint32(n.Chain.Genesis.Unix())}
	for _, logged := range n.Ledger.Records(lane.Of(definition.ID()).ID) {
		log.Records = append(log.Records, lane.Record{Header: logged.Header, Body: logged.Body})
	}
	state, err := log.Fold()
	n.must(err)
	return state
}

// GiveClaim has the pool hold a key's claim since before genesis, so that an import deals the key at once.
func (pool *Pool) GiveClaim(secret *tbls.SecretKey) {
	whole := secret.Bytes()
	pool.network.Ledger.SetClaim(wallet.ClaimKey(whole[:]).Address(), anchor.Claim{}.Next(claims.HolderOf(pool.Log().Lane.ID)))
}

// DieAtSwitch runs a command, and ends it as soon as a block has its first switch. So only the members can finish that.
// It returns the switch's first epoch.
func (pool *Pool) DieAtSwitch(command Command) (first duty.Epoch) {
	n := pool.network
	n.T.Helper()
	seen := pool.Log()
	outcome, err := pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		ctx, cancel := context.WithCancel(ctx)
		var watching sync.WaitGroup
		defer watching.Wait()
		defer cancel()
		watching.Go(func() {
			for first == 0 && wait.Sleep(ctx, n.Chain.SlotLength/4) {
				if uint64(len(n.Ledger.Records(seen.Lane.ID))) != seen.Records {
					before := seen
					seen = pool.Log()
					first = firstEpochSince(before, seen)
				}
			}
			cancel()
		})
		return command(ctx, p)
	})
	if first == 0 {
		n.T.Fatalf("the pool's command has logged no switch: %v\n%v", err, outcome)
	}
	return first
}

// firstEpochSince returns the first epoch of a switch that only the later state has, or zero.
func firstEpochSince(before, after *poolstate.State) duty.Epoch {
	for v := range after.Validators() {
		if v.NextGeneration() > before.Validator(v.ValidatorID).NextGeneration() {
			return v.Newest().FirstEpoch
		}
	}
	return 0
}

// Keys returns the public keys of the scenario's validators, by index.
func (pool *Pool) Keys() (keys []tbls.PublicKey) {
	public, err := record.ClusterFile.Load(pool.network.Dir)
	pool.network.must(err)
	for _, v := range public.Validators {
		keys = append(keys, v.PublicKey)
	}
	return keys
}

// recordChanges comes after each command, since the pool's store keeps only the last few generations.
func (pool *Pool) recordChanges() {
	n := pool.network
	n.mu.Lock()
	defer n.mu.Unlock()
	n.must(devnet.RecordPoolChanges(n.Dir, pool.Dir, n.Plan.Validators))
}

// recordMembersCertificates comes last, for the resharings that members have finished without the pool.
// If no command has failed, the pool must know them all, and the audit finds any that it does not.
func (n *Network) recordMembersCertificates() {
	if n.commandFailed {
		n.must(devnet.RecordMembersCertificates(n.Dir, len(n.operators)))
	}
}
