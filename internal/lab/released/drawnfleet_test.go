package released_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memnet"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// This file has the machines of the drawn upgrades. v0.2.0 cannot run in this process, so what it does is written
// straight to their disks.

// The first committee has the fixture's keys, and is the witnesses. The second shares no member with it.
var committees = [2][]string{{"alice", "bob", "carol", "erin"}, {"frank", "grace", "heidi", "ivan"}}

var (
	everybody = slices.Concat(committees[:]...)
	loopback  = netip.MustParseAddr("127.0.0.1")
)

// lightVaults has the fixture's vaults as they are, but with a password that takes no time to hash.
var lightVaults sync.Map

// machine is an operator's, with a beacon node and an execution node of its own.
type machine struct {
	stop     func() // nil while it is off
	nodes    [2]*memnet.Host
	restored bool
	images   []string // their paths
}

// vote is an attestation that a member of a committee has published.
type vote struct {
	validator int
	epoch     duty.Epoch
	committee int
}

type fleet struct {
	*revival
	network  *memnet.Network
	api      http.Handler
	machines map[string]*machine
	keys     map[cluster.OperatorID]ed25519.PrivateKey
	guardian ed25519.PrivateKey

	mu    sync.Mutex
	votes map[vote]bool
}

func newFleet(ctx context.Context, t *testing.T) *fleet {
	f := &fleet{
		network: new(memnet.Network), machines: map[string]*machine{}, keys: map[cluster.OperatorID]ed25519.PrivateKey{}, votes: map[vote]bool{},
	}
	f.revival = &revival{T: t, Fixture: released.Unpack(t, "943b0e31"), ctx: ctx, host: f.network.Host(loopback)}
	time.Sleep(time.Until(f.ChainStart))
	f.beaconURL = f.config("alice").Beacon[0]
	f.lighten("pool", folder.KeyFile, "pool", released.Password)
	f.lighten("guardian", "guardian.vault", "guardian", released.GuardianPassword)
	f.guardian = testpool.Must(folder.LoadGuardianKey(f.Path("guardian", "guardian.vault"), released.GuardianPassword))
	for i, name := range everybody {
		config := f.config("alice")
		if i < len(committees[0]) {
			f.lighten(name, sharedb.File, "operator", released.Password)
			config = f.config(name)
		} else {
			config.Listen = f.addOperator(name, cluster.OperatorID(i))
		}
		config.Beacon, config.Execution = operator.URLs{"http://" + nodeAddress(name, 0)}, operator.URLs{"http://" + nodeAddress(name, 1)}
		f.must(config.Save(f.Path(name, operator.ConfigFile)))
		contents := f.vaultOf(name).Contents()
		f.machines[name], f.keys[contents.Record.ID] = &machine{}, contents.Identity
	}
	return f
}

func (f *fleet) lighten(dir, name, kind string, password vault.Password) {
	path, files := f.Path(dir, name), testpool.Must(disk.OS(f.Path(dir)))
	if light, isKnown := lightVaults.Load(dir); isKnown {
		f.must(os.WriteFile(path, light.([]byte), 0o600))
		return
	}
	_, contents, err := vault.Open(files, name, kind, password)
	f.must(err)
	f.must(os.Remove(path))
	testpool.Must(vault.Create(files, name, kind, password, vault.Light, contents))
	lightVaults.Store(dir, testpool.Must(os.ReadFile(path)))
}

func (f *fleet) addOperator(name string, id cluster.OperatorID) (address string) {
	record := testpool.Must(operator.LoadRecord(f.Path("alice")))
	record.ID, record.Name, record.Address, record.Labels = id, name, fmt.Sprint("127.0.0.1:", 29300+id), map[string]string{"provider": name}
	record = testpool.Must(record.Sign(testpool.Identity(id)))
	f.must(manifest.Save(f.Path(name, operator.RecordFile), record))
	f.must(disk.Save(f.Path(name, operator.PoolsDir, "tidewell.json"), testpool.Must(os.ReadFile(f.Path("pool", "definition.json")))))
	testpool.Must(sharedb.Create(testpool.Must(disk.OS(f.Path(name))), released.Password, vault.Light, sharedb.NewContents(testpool.Identity(id), record)))
	return record.Address
}

func nodeAddress(name string, kind int) string {
	return fmt.Sprint("127.0.0.1:", 29400+2*slices.Index(everybody, name)+kind)
}

// begin runs the chain up to the moment at which the fixture's operators have stopped.
func (f *fleet) begin() {
	f.openPool()
	api := make(chan http.Handler, 1)
	f.onListen = func(h http.Handler) { api <- h }
	f.startChainAfter(0)
	f.api = <-api
	f.connect()
}

func (f *fleet) openPool() {
	f.pool = testpool.Must(coordinator.OpenWith(f.ctx, f.Path("pool"), folder.Access{Password: released.Password, Cost: vault.Light}))
}

// setNode starts or stops an operator's beacon node, which is of kind 0, or its execution node.
func (f *fleet) setNode(name string, kind int, runs bool) {
	node := &f.machines[name].nodes[kind]
	if *node != nil && !runs {
		(*node).Close()
		*node = nil
	}
	if *node != nil || !runs {
		return
	}
	*node = f.network.Host(loopback)
	listener := testpool.Must((*node).Listen(nodeAddress(name, kind)))
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/pool/attestations") {
			f.noteVotes(name, r)
		}
		f.api.ServeHTTP(w, r)
	})}
	go func() { _ = server.Serve(listener) }() // ends with the host
}

func (f *fleet) noteVotes(name string, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if r.Body = io.NopCloser(bytes.NewReader(body)); err != nil {
		return // the sender has stopped
	}
	var published []struct {
		Index int `json:"attester_index,string"`
		Data  duty.Attestation
	}
	if err := json.Unmarshal(body, &published); err != nil {
		f.Errorf("%s has published %q: %v", name, body, err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range published {
		f.votes[vote{p.Index, p.Data.Target.Epoch, slices.Index(everybody, name) / len(committees[0])}] = true
	}
}

func (f *fleet) start(names ...string) {
	for _, name := range names {
		if m := f.machines[name]; m.stop == nil {
			own := &revival{T: f.T, Fixture: f.Fixture, ctx: f.ctx, host: f.network.Host(loopback)}
			stop := own.startForAWhile(name)
			m.stop = func() { stop(); own.host.Close() }
		}
	}
	time.Sleep(10 * time.Millisecond)
}

func (f *fleet) stop(names ...string) {
	for _, name := range names {
		if m := f.machines[name]; m.stop != nil {
			m.stop()
			m.stop = nil
		}
	}
}

func (f *fleet) copyFolder(from, to string) {
	f.must(os.RemoveAll(to))
	f.must(os.CopyFS(to, os.DirFS(from)))
	f.must(filepath.WalkDir(to, func(path string, _ os.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
}

// takeImages copies the disks of some machines that are off.
func (f *fleet) takeImages(names ...string) {
	for _, name := range names {
		m := f.machines[name]
		taken := f.Path(fmt.Sprint(name, ".", len(m.images)))
		f.copyFolder(f.Path(name), taken)
		m.images = append(m.images, taken)
	}
}

// oldBranch is a copy of the old log that v0.2.0's witnesses go on with.
type oldBranch struct {
	fleet   *fleet
	state   *poollog.State
	entries []poollog.Decided
}

func (f *fleet) oldLog() oldBranch {
	entries := testpool.Must(f.pool.Folder().Store.OldEntries())
	return oldBranch{f, testpool.Must(poollog.Fold(f.pool.Definition(), entries)), entries}
}

func (b *oldBranch) decide(change poollog.Change) {
	decided := decideWith(b.state, change, func(id cluster.OperatorID) ed25519.PrivateKey { return b.fleet.keys[id] })
	b.state, b.entries = testpool.Must(b.state.Next(&decided.Entry)), append(slices.Clip(b.entries), decided)
}

func (b *oldBranch) order(order poollog.Order) {
	b.decide(poollog.Change{Mandate: oldlog.Mandate(b.state, order, b.fleet.guardian)})
}

func (b *oldBranch) takeOver(number int, witnesses []string) {
	b.order(poollog.Order{Takeover: &poollog.Takeover{
		Number: poollog.Moment(number), KeptHeight: b.state.Height, Kept: b.state.Entry,
		HotKey: b.state.HotKey.Key, Witnesses: b.fleet.idsOf(witnesses...),
	}})
}

func (b *oldBranch) saveAt(names ...string) {
	for _, name := range names {
		path := b.fleet.Path(name, operator.PoolsDir, fmt.Sprintf("%x.log", b.state.Pool[:]))
		b.fleet.must(os.WriteFile(path, nil, 0o600))
		for i := range b.entries {
			b.fleet.appendFrame(path, poollog.DecidedFormat.Encode(&b.entries[i]))
		}
	}
}

func (b *oldBranch) admitSecondCommittee() {
	var records []manifest.OperatorRecord
	for _, name := range committees[1] {
		records = append(records, testpool.Must(operator.LoadRecord(b.fleet.Path(name))))
	}
	b.order(poollog.Order{Admit: records})
	b.decide(poollog.Change{Confirm: new(b.state.LastMandate)})
	b.saveAt(everybody...)
}

// moveImportedKey hands that key over to the second committee, from the next epoch on.
func (b *oldBranch) moveImportedKey() {
	keystore := testpool.Must(os.ReadFile(b.fleet.Path("owner", "keystore.json")))
	b.move(testpool.Must(migrate.DecryptKeystore(keystore, vault.PasswordOf("not-for-real-stake")))[0])
}

func (b *oldBranch) move(whole *tbls.SecretKey) {
	f := b.fleet
	held := f.vaultOf("alice").Contents().Validators.Get(whole.PublicKey())
	cert := &manifest.Certificate{
		Sharing: held.Newest().Sharing, OfOldLog: true, LowWatermark: manifest.WatermarkOf(f.Seen.Epoch+1, uint64(openChain.SlotsPerEpoch)),
	}
	next := &cert.Sharing
	next.Generation, next.Former, next.Shares = next.Generation+1, next.Members, nil
	next.Members = testpool.Must(b.state.Operators.Committee(f.idsOf(committees[1]...)))
	shares := testpool.Must(tbls.Split(whole, len(next.Members), next.Members.Threshold(), rand.NewChaCha8([32]byte{})))
	for _, share := range shares {
		next.Shares = append(next.Shares, share.PublicKey())
	}
	var records []manifest.OperatorRecord
	for place, member := range next.Members {
		former := next.Former[place].ID
		cert.Receipts = append(cert.Receipts, manifest.Sign(f.keys[member.ID], next.Digest()))
		cert.Handovers = append(cert.Handovers, cert.SignOldHandover(former, f.keys[former], cert.LowWatermark))
		records = append(records, b.state.Operators[member.ID], b.state.Operators[former])
	}
	f.must(cert.Verify())
	move := poollog.Move{ValidatorID: next.ValidatorID, PublicKey: next.PublicKey, Generation: next.Generation, Members: next.Members.IDs()}
	b.order(poollog.Order{Reshare: []poollog.Move{move}})
	b.decide(poollog.Change{Sharings: []poollog.Outcome{poollog.OutcomeOf(next, cert.LowWatermark)}})
	b.saveAt(everybody...)
	backed := sharedb.Backed{
		Certificate: cert, Logged: &poolstate.Generation{Kind: poolstate.Reshare}, FirstEpoch: cert.LowWatermark.Target,
		Policies: held.Policies, Records: records,
	}
	for _, name := range everybody {
		f.must(f.vaultOf(name).Update(func(c *sharedb.Contents) bool {
			if place := next.Members.Place(c.Record.ID); place >= 0 {
				c.Pending[next.Digest()] = sharedb.PendingShare{Sharing: *next, Share: shares[place]}
			}
			return c.Learn(backed, false)
		}))
	}
}
