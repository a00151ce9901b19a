package keymanager_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// This file plays a pool step by step against real key managers, in virtual time. The test holds every witness's key,
// so it can put in the log what no honest witness would: a member must protect itself.

type id = cluster.OperatorID

var network = duty.Network{GenesisValidatorsRoot: duty.Root{7}}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

// world is some operators, who can all reach each other.
type world struct {
	*testing.T
	spec  duty.ChainSpec
	chain *duty.Chain

	mu      sync.Mutex
	members map[manifest.Key]*member
}

// inWorld runs a test with a pool of operators 1 to 6. It begins in epoch 10.
func inWorld(t *testing.T, test func(*pool)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, members: map[manifest.Key]*member{}}
		w.spec = duty.ChainSpec{SlotMS: 12_000, SlotsPerEpoch: 32, AttestationDue: 3333, AggregateDue: 6667}
		w.spec.GenesisTime = uint32(time.Now().Unix() - 10*32*12)
		w.chain = duty.NewChain(network, w.spec)
		var operators []*member
		for number := range id(6) {
			operators = append(operators, w.newMember(number+1))
		}
		test(w.newPool("first", operators...))
	})
}

func (w *world) epoch() duty.Epoch {
	slot, _ := w.chain.SlotAt(time.Now())
	return w.chain.EpochOf(slot)
}

func (w *world) nextEpoch() {
	time.Sleep(time.Until(w.chain.Start(w.chain.FirstSlot(w.epoch() + 1))))
	synctest.Wait()
}

// watermark returns what an honest pool would log now.
func (w *world) watermark() duty.Watermark { return w.watermarkAt(w.epoch()-1, w.epoch()+1) }

func (w *world) watermarkAt(source, target duty.Epoch) duty.Watermark {
	return duty.Watermark{Source: source, Target: target, Slot: w.chain.FirstSlot(target)}
}

func (w *world) ok(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) refused(want string, err error) {
	w.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		w.Fatalf("got %v, want a refusal with %q", err, want)
	}
}

// member is an operator. It is its own key manager's Host, and its own follower's beacon node.
type member struct {
	w        *world
	record   manifest.OperatorRecord
	identity ed25519.PrivateKey
	folder   string
	disk     *memdisk.Disk
	stop     func()

	db       *sharedb.DB
	follower *keymanager.ChainFollower
	status   beacon.ValidatorStatus // of every key, by its node

	mu           sync.Mutex
	manager      *keymanager.Manager // nil while it is down
	log          bytes.Buffer
	lowestSource duty.Epoch // stands in for rule 6 of package recovery
	nodeLag      duty.Epoch // how far its node's source lies behind a finalising chain's
	clockAhead   time.Duration
	clockDenied  bool // by its beacon node
	noNode       bool // it has not reached its beacon node
	limitsSet    int
	deaf         bool // it hears no peer
}

func (w *world) newMember(number id) *member {
	m := &member{w: w, identity: newKey(), folder: w.TempDir(), disk: memdisk.New()}
	m.record = manifest.OperatorRecord{
		ID:       number,
		Name:     fmt.Sprint("op", number),
		Network:  network,
		Address:  "host:1",
		Capacity: 9,
	}
	m.record = must(m.record.Sign(m.identity))
	must(sharedb.Create(m.disk, password, vault.Light, sharedb.NewContents(m.identity, m.record)))
	w.mu.Lock()
	w.members[m.record.Identity] = m
	w.mu.Unlock()
	m.start(m.disk)
	w.Cleanup(func() { m.stop() })
	return m
}

func (m *member) set(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *member) start(disk *memdisk.Disk) {
	m.disk = disk
	m.db = must(sharedb.Open(disk, password))
	log := slog.New(slog.NewTextHandler(m, nil))
	logs := logkeeper.New(logkeeper.Config{Folder: m.folder, Self: m.record, Identity: m.identity, Chain: m.Chain})
	manager := keymanager.New(keymanager.Config{ShareDB: m.db, Logs: logs, Host: m, Log: log, HeardLog: logs.State})
	m.follower = &keymanager.ChainFollower{
		ShareDB: m.db,
		Node:    m,
		Proofs:  manager,
		Chain:   m.w.chain,
		Now:     m.Now,
		Log:     log,
	}
	showEmptyLog(m.follower)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { manager.Run(ctx) })
	m.set(func() { m.manager = manager })
	m.stop = func() {
		m.set(func() { m.manager = nil })
		cancel()
		running.Wait()
	}
	synctest.Wait()
}

// restore restarts the member from an image of its vault. Its copy of the log stays.
func (m *member) restore(image *memdisk.Disk) {
	m.stop()
	m.start(image.Durable())
}

func (m *member) Write(line []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.log.Write(line)
}

func (m *member) logged(text string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return strings.Count(m.log.String(), text)
}

// stored returns what a power cut is sure to leave.
func (m *member) stored() *sharedb.Contents {
	return must(sharedb.Open(m.disk.Durable(), password)).Contents()
}

func (m *member) holds(s *manifest.Sharing) bool {
	_, share := m.stored().ShareOf(s.PublicKey, s.Digest())
	return share != nil
}

// inService returns a generation as the member's engine would get it, or nil.
func (m *member) inService(s *manifest.Sharing) *cluster.Validator {
	m.poll() // which finds the validator's index
	served, _, err := m.stored().InService()
	m.w.ok(err)
	for _, v := range served.Validators() {
		if v.PublicKey == s.PublicKey && slices.Equal(v.Shares, s.Shares) {
			return v
		}
	}
	return nil
}

// poll runs the follower twice, so that it has the answers to what it asked the first time.
func (m *member) poll() {
	for range 2 {
		must(m.follower.Poll(m.w.Context()))
		synctest.Wait()
	}
}

func (m *member) Send(to id, frame []byte) {
	m.w.mu.Lock()
	peer := m.w.members[m.db.Contents().Peers[to].Identity]
	m.w.mu.Unlock()
	if peer == nil {
		return
	}
	peer.set(func() {
		if peer.manager == nil || peer.deaf {
			return
		}
		if from, linked := peer.db.Contents().LocalIDs()[m.record.Identity]; linked {
			peer.manager.Frame(from, frame)
		}
	})
}

func (m *member) Now() (now time.Time) {
	m.set(func() { now = time.Now().Add(m.clockAhead) })
	return now
}

func (m *member) NodeSource() (epoch, source duty.Epoch, _ error) {
	m.set(func() { source = m.w.epoch() - 1 - m.nodeLag })
	return m.w.epoch(), source, nil
}

func (m *member) CheckSigningLimit(_ *cluster.Validator, limit duty.Watermark) (err error) {
	m.set(func() {
		if limit.Source < m.lowestSource || limit.Target <= m.w.epoch() {
			err = slashing.ErrLimitTooLow
		}
	})
	return err
}

func (m *member) SetSigningLimit(v *cluster.Validator, limit duty.Watermark) error {
	m.set(func() { m.limitsSet++ })
	return m.CheckSigningLimit(v, limit)
}

func (m *member) Chain() *duty.Chain {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.noNode {
		return nil
	}
	return m.w.chain
}

func (m *member) Placed() (placed bool) {
	m.set(func() { placed = !m.noNode && !m.clockDenied })
	return placed
}

func (*member) NoLiveness() bool              { return false }
func (*member) ExpectHandovers()              {}
func (*member) Fenced() []duty.ValidatorIndex { return nil }
func (*member) Unlinked() []id                { return nil }

func (*member) PeerStats(manifest.Digest) map[id]keyapi.PeerStats { return nil }

func (m *member) CurrentSlot(context.Context) (beacon.Slots, error) {
	slot, _ := m.w.chain.SlotAt(time.Now())
	return beacon.Slots{Earliest: slot, Latest: slot}, nil
}

func (m *member) Validators(_ context.Context, keys []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	states := map[tbls.PublicKey]beacon.ValidatorState{}
	for _, key := range keys {
		states[key] = beacon.ValidatorState{Index: duty.ValidatorIndex(binary.BigEndian.Uint32(key[9:])), Status: m.status}
	}
	return states, nil
}

func (*member) Liveness(_ context.Context, _ duty.Epoch, indices []duty.ValidatorIndex) (map[duty.ValidatorIndex]bool, error) {
	live := map[duty.ValidatorIndex]bool{}
	for _, index := range indices {
		live[index] = false
	}
	return live, nil
}

// pool is a pool whose every key the test holds.
type pool struct {
	*world
	hotKey, guardian ed25519.PrivateKey
	op               map[id]*member
	state            *poollog.State
	entries          []poollog.Decided
	behind           []id // these are not offered new entries
}

func (w *world) newPool(name string, operators ...*member) *pool {
	p := &pool{world: w, hotKey: newKey(), guardian: newKey(), op: map[id]*member{}}
	d := manifest.PoolDefinition{Name: name, Network: network, ChainSpec: w.spec, Withdrawal: duty.Address{1}}
	d.Guardian = manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(p.guardian)}}
	d.Policy.FeeRecipient = duty.Address{2}
	for _, m := range operators {
		p.op[m.record.ID] = m
		d.Operators = append(d.Operators, m.record)
	}
	d.Witnesses = slices.Sorted(maps.Keys(p.op))[:4]
	d = must(d.Sign(p.hotKey))
	for _, m := range operators {
		w.ok(manifest.Save(filepath.Join(m.folder, name+".json"), d))
	}
	time.Sleep(2 * time.Second) // the keepers scan their folders again
	p.state = poollog.NewState(d)
	return p
}

// call is a connection to one operator.
type call struct {
	*keyapi.Conn
	err error
}

func (p *pool) callAs(key ed25519.PrivateKey, to id) *call {
	ours, theirs := net.Pipe()
	p.Cleanup(func() { _ = ours.Close() })
	manager := p.op[to].manager
	go func() {
		_ = manager.ServePool(&keyapi.Conn{Conn: theirs}, manifest.KeyOf(key))
		_ = theirs.Close()
	}()
	c := &call{Conn: &keyapi.Conn{Conn: ours}}
	_, c.err = ask(c, keyapi.Greet, keyapi.Greeting{Version: keyapi.Version, Pool: p.state.Pool})
	return c
}

func (p *pool) call(to id) *call { return p.callAs(p.hotKey, to) }

func ask[Q, A any](c *call, step keyapi.Step[Q, A], question Q) (answer A, _ error) {
	if c.err != nil {
		return answer, c.err
	}
	result, err := step.AskOne(c.Conn, question, time.Minute)
	if err != nil {
		return answer, err
	}
	return result.Answer, result.Err()
}

// decide has three witnesses sign an entry, and offers it to the operators.
func (p *pool) decide(entry poollog.Entry, phase poollog.Phase) {
	decided := poollog.Decided{Entry: entry}
	for _, witness := range p.state.Witnesses[:3] {
		vote := poollog.SignVote(witness.ID, p.op[witness.ID].identity, phase, 0, entry.Digest())
		decided.Quorum.Votes = append(decided.Quorum.Votes, vote)
	}
	p.entries = append(p.entries[:entry.Height-1], decided)
	p.state = must(poollog.Fold(*p.state.Definition, p.entries))
	p.spread()
}

func (p *pool) spread() {
	for number, m := range p.op {
		if m.manager != nil && !slices.Contains(p.behind, number) {
			c := p.callAs(manifest.ReaderKey(p.state.Pool), number)
			must(ask(c, keyapi.Offer, p.entries))
			p.ok(c.Close())
		}
	}
	synctest.Wait()
}

func (p *pool) append(change poollog.Change) {
	p.decide(poollog.Entry{Height: p.state.Height + 1, Previous: p.state.Entry, Change: change}, poollog.Commit)
}

func (p *pool) signed(order poollog.Order) poollog.Mandate {
	mandate := must(poollog.Draft(p.state, order))[0]
	if len(order.Exit) > 0 {
		mandate.LimitExit(manifest.KeyOf(p.hotKey), time.Now().AddDate(1, 0, 0))
	}
	mandate.Sign(p.guardian)
	return mandate
}

func (p *pool) order(order poollog.Order) { p.append(poollog.Change{Mandate: new(p.signed(order))}) }

// takeOver drops the entries after a height.
func (p *pool) takeOver(kept uint64) {
	takeover := &poollog.Takeover{
		Number:     poollog.MomentOf(time.Now()),
		KeptHeight: kept,
		Kept:       p.entries[kept-1].Digest(),
		HotKey:     manifest.KeyOf(p.hotKey),
		Witnesses:  p.state.Witnesses.IDs(),
	}
	p.decide(poollog.TakeoverEntry(p.signed(poollog.Order{Takeover: takeover})), poollog.Endorse)
}

// session returns a session for a validator's open move.
func (p *pool) session(ticket manifest.Digest, previous *manifest.Certificate) dkg.Session {
	v := p.state.Validators[ticket]
	s := dkg.Session{
		ValidatorParameters: v.ValidatorParameters,
		Ticket:              ticket,
		Previous:            previous,
		Mandate:             v.Open.Mandate,
	}
	s.Members = must(p.state.Operators.Committee(v.Open.Members))
	must(rand.Read(s.Attempt[:]))
	return s
}

// deal carries out a session, and returns the sharing with its receipts.
func (p *pool) deal(s dkg.Session) *manifest.Certificate {
	calls := map[id]*call{}
	var requests []dkg.DealRequest
	var dealers []int
	for _, party := range s.Parties() {
		calls[party.ID] = p.call(party.ID)
		joining := must(ask(calls[party.ID], keyapi.Open, keyapi.Opening{Session: s, Watermark: p.watermark()}))
		requests = append(requests, joining.Requests...)
		if joining.Deals {
			dealers = append(dealers, s.Dealers().Place(party.ID))
		}
	}
	slices.Sort(dealers)
	if s.Previous != nil {
		dealers = dealers[:s.Previous.Members.Threshold()]
	}
	for _, request := range requests {
		if slices.Contains(dealers, s.Dealers().Place(request.Dealer)) {
			must(ask(calls[request.From], keyapi.Receive, must(ask(calls[request.Dealer], keyapi.Deal, request))))
		}
	}
	dealt := &manifest.Certificate{Receipts: make([]manifest.Signature, len(s.Members))}
	for place, member := range s.Members {
		receipt := must(ask(calls[member.ID], keyapi.Store, keyapi.Choice{Session: s.Digest(), Dealers: dealers}))
		dealt.Sharing = receipt.Sharing
		dealt.Receipts[place] = receipt.Signature
	}
	return dealt
}

func (p *pool) commit(cert *manifest.Certificate, to ...id) {
	for _, number := range to {
		must(ask(p.call(number), keyapi.Commit, *cert))
	}
	synctest.Wait()
}

func (p *pool) create(members ...id) *manifest.Certificate {
	move := poollog.Move{Members: members}
	must(rand.Read(move.Ticket[:]))
	credentials := must(deposit.NewCredentials(1, p.state.Definition.Withdrawal))
	p.order(poollog.Order{Create: &poollog.Create{Credentials: credentials, Gwei: 32e9, Moves: []poollog.Move{move}}})
	cert := p.deal(p.session(move.Ticket, nil))
	p.logSharing(cert, duty.Watermark{})
	p.commit(cert, members...)
	return cert
}

func (p *pool) orderResharing(of *manifest.Certificate, members ...id) {
	move := poollog.Move{Ticket: of.Ticket, PublicKey: of.PublicKey, Generation: of.Generation + 1, Members: members}
	p.order(poollog.Order{Reshare: []poollog.Move{move}})
}

func (p *pool) logSharing(cert *manifest.Certificate, at duty.Watermark) {
	cert.LowWatermark = at
	p.append(poollog.Change{Sharings: []poollog.Outcome{poollog.OutcomeOf(&cert.Sharing, at)}})
}

// logWatermark returns a copy of a certificate with a later watermark, and with no handover yet.
func (p *pool) logWatermark(cert *manifest.Certificate, at duty.Watermark) *manifest.Certificate {
	p.append(poollog.Change{Watermarks: []poollog.Outcome{poollog.OutcomeOf(&cert.Sharing, at)}})
	return &manifest.Certificate{Sharing: cert.Sharing, Receipts: cert.Receipts, LowWatermark: at}
}

// begin takes a resharing as far as its entry in the log.
func (p *pool) begin(of *manifest.Certificate, members ...id) *manifest.Certificate {
	p.orderResharing(of, members...)
	next := p.deal(p.session(of.Ticket, of))
	p.logSharing(next, p.watermark())
	return next
}

// handoverRequest has the proof of each new member that gives one.
func (p *pool) handoverRequest(next *manifest.Certificate) keyapi.HandoverRequest {
	r := keyapi.HandoverRequest{
		Sharing:   next.Sharing,
		Receipts:  next.Receipts,
		Watermark: next.LowWatermark,
		Epoch:     p.epoch(),
	}
	name := keyapi.SharingName{PublicKey: next.PublicKey, Digest: next.Digest()}
	for _, member := range next.Members {
		proof, _ := ask(p.call(member.ID), keyapi.Prove, keyapi.ProofRequest{SharingName: name, Epoch: r.Epoch})
		r.Proofs = append(r.Proofs, proof)
	}
	return r
}

func (p *pool) askHandover(from id, r keyapi.HandoverRequest) error {
	_, err := ask(p.call(from), keyapi.Handover, r)
	return err
}

// handOver adds the handovers of these members to a certificate.
func (p *pool) handOver(next *manifest.Certificate, from ...id) *manifest.Certificate {
	request := p.handoverRequest(next)
	for _, number := range from {
		next.Handovers = append(next.Handovers, must(ask(p.call(number), keyapi.Handover, request)))
	}
	return next
}
