package engine_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/driver"
)

var errRefused = errors.New("connection refused")

// process runs the real driver for a member. It is that driver's platform, beacon node, links and share database.
// Work beside the loop takes no time.
type process struct {
	network  *network
	member   *member
	driver   *driver.Driver
	shares   *sharedb.Contents
	listener beacon.Listener
	alarm    func() // rings by the member's wall clock, so a clock that is put forward is noticed at once
	timers   []timer
	injected engine.Event // takes the place of the driver's next event
}

type timer struct {
	at time.Time // by the true clock
	do func()
}

// boot starts a member's driver and engine.
func (n *network) boot(id cluster.OperatorID, m *member, disk *memdisk.Disk) {
	store, err := slashing.Open(disk, slashing.Owner{})
	if err != nil {
		n.t.Fatal(err)
	}
	p := &process{network: n, member: m, shares: n.keys.ShareDB(id, n.records)}
	for key := range p.shares.Validators.Keys {
		if n.policies != nil {
			p.shares.Change(key, func(v *sharedb.ValidatorShares) { v.Policies = n.policies })
		}
	}
	m.process = p
	p.driver = driver.New(driver.Config{
		Self: id, Platform: p, Beacon: p, Log: slog.New(slog.DiscardHandler),
		Seams:           driver.Seams{Machine: p.watchMachine, Signer: p.keepSigner},
		MaxClockSkew:    maxSkew,
		AttestationWait: n.attestationWait,
		OnChain:         func(*duty.Chain) error { return nil },
	})
	p.driver.Start()
	folder := driver.Folder{Store: store, ShareDB: p, Links: p, CheckStart: p.checkStart}
	if n.prepare != nil {
		n.prepare(p, &folder)
	}
	p.driver.Open(folder)
	m.duties = p.driver.Outcomes()
}

func (p *process) keepSigner(signer *slashing.Signer) driver.Signer {
	p.member.signer = signer
	return signer
}

func (p *process) watchMachine(honest *engine.Engine, _ engine.Config) engine.Machine {
	p.member.Engine = honest
	return p
}

// Step shows the test each action of the engine, before the driver carries the action out.
func (p *process) Step(now engine.Instant, event engine.Event) []engine.Action {
	if p.injected != nil {
		event = p.injected
		p.injected = nil
	}
	n := p.network
	return slices.DeleteFunc(p.member.Step(now, event), func(action engine.Action) bool {
		if n.intercept != nil && n.intercept(p.member, action) {
			return true
		}
		switch a := action.(type) {
		case signing.Combine:
			n.pairings++
		case engine.Notice:
			p.member.notices += a.Text + "\n"
		}
		return false
	})
}

func (p *process) Wake() time.Time { return p.member.Wake() }

// take gives the driver an event. One that the driver takes from nobody outside is put in the place of an empty frame.
func (p *process) take(event engine.Event) {
	switch event := event.(type) {
	case engine.Received:
		p.driver.Receive(event.From, event.Frame)
	case engine.Head:
		p.listener.Head(event.Slot, event.Root)
	case engine.Duties:
		p.listener.Duties(event.Kind, event.Epoch, event.Duties)
	case engine.Vouch:
		p.driver.Vouch()
	default:
		p.injected = event
		p.driver.Receive(0, nil)
	}
}

// enqueue has the loop run do, unless the process has ended or is paused by then.
func (p *process) enqueue(do func()) {
	n := p.network
	n.queue = append(n.queue, func() {
		if n.members[p.member.Self] == p.member && !p.member.paused {
			do()
		}
	})
}

// ring enqueues the alarm and the timers that are due.
func (p *process) ring() {
	if p.member.paused {
		return
	}
	now := p.network.now
	if !p.Wall().Before(p.member.Wake()) {
		p.enqueue(p.alarm)
	}
	p.timers = slices.DeleteFunc(p.timers, func(t timer) bool {
		due := !now.Before(t.at)
		if due {
			p.enqueue(t.do)
		}
		return due
	})
}

// The driver's platform.

func (p *process) Now() engine.Instant { return p.network.instant(p.member) }
func (p *process) Wall() time.Time     { return p.Now().Wall }
func (p *process) Post(do func())      { do() }
func (p *process) Cores() int          { return 1 }
func (p *process) Fail(err error)      { p.network.t.Fatal(err) }

func (p *process) After(d time.Duration, do func()) {
	p.timers = append(p.timers, timer{p.network.now.Add(d), do})
}

func (p *process) SetAlarm(_ time.Duration, do func()) { p.alarm = do }

func (p *process) Go(_ time.Duration, work func(context.Context), done func()) {
	run := func() {
		work(context.Background())
		if done != nil {
			done()
		}
	}
	if p.driver.Running() {
		p.enqueue(run)
	} else {
		run() // so that the engine runs once boot has returned
	}
}

// The driver's beacon node. The test itself tells the listener of heads and duties.

func (p *process) Chain(context.Context) (*duty.Chain, error) { return p.network.chain, nil }
func (p *process) SetFollowed(beacon.Followed)                {}
func (p *process) CheckSum(context.Context, duty.Sum) error   { return nil }

func (p *process) Subscribe(context.Context, []duty.Duty) error { return nil }

func (p *process) Follow(_ context.Context, _ *duty.Chain, _ func() time.Time, listener beacon.Listener) {
	p.listener = listener
}

func (p *process) ReadClocks(context.Context) (readings []beacon.ClockReading, err error) {
	m := p.member
	if m.nodeDown {
		return nil, errRefused
	}
	mono := p.Now().Mono
	for node, ahead := range slices.Compact([]duty.Slot{0, m.spareAhead}) {
		shown := p.network.now.Add(m.nodeOffset + time.Duration(ahead)*chain.SlotLength)
		date := shown.Truncate(time.Second)
		readings = append(readings, beacon.ClockReading{Node: node, Date: date, Asked: mono, Answered: mono})
	}
	if m.syncing {
		err = errors.New("the node is syncing")
	}
	return readings, err
}

func (p *process) CheckSync(ctx context.Context) error {
	_, err := p.ReadClocks(ctx)
	return err
}

func (p *process) BuildsOnPayload(_ context.Context, block duty.Root, _ duty.Slot) (bool, error) {
	if present, kept := p.member.builtOn[block]; kept {
		return present, nil
	}
	return false, errRefused
}

func (p *process) Fetch(_ context.Context, q duty.Query) (duty.Value, error) {
	if p.member.nodeDown {
		return nil, errRefused
	}
	epoch := chain.EpochOf(q.Slot)
	data := duty.Attestation{
		Slot:   q.Slot,
		Source: duty.Checkpoint{Epoch: p.network.source(epoch)},
		Target: duty.Checkpoint{Epoch: epoch},
	}
	if p.member.answer != nil {
		data = p.member.answer(data)
	}
	return data, nil
}

func (p *process) Submit(_ context.Context, signed []duty.Signed) error {
	n := p.network
	for _, s := range signed {
		root := chain.SigningRoot(s.Message)
		if !tbls.Verify(n.keys.Cluster.Validator(s.Duty.Validator).PublicKey, tbls.Hash(root[:]), s.Signature) {
			n.t.Fatalf("operator %d submitted a bad signature on a %v", p.member.Self, s.Duty.Kind)
		}
		if s.Duty.Kind.Agreed() && s.Value.Message() != s.Message {
			n.t.Fatalf("operator %d submitted a %v with another message's signature", p.member.Self, s.Duty.Kind)
		}
		slot := s.Duty.Slot
		n.heads[turn{slot, s.Duty.Validator}], _ = duty.HeadOf(s.Value)
		n.submitters[slot] = append(n.submitters[slot], p.member.Self)
		if _, again := n.landed[slot]; !again {
			n.landed[slot] = n.now.Sub(chain.Start(slot))
			n.votes[slot], _ = s.Message.(duty.Attestation)
		}
	}
	return nil
}

// The driver's links and share database.

func (p *process) Send(to cluster.OperatorID, encoded []byte) {
	n := p.network
	m := p.member
	frame, sent, err := wire.Decode(encoded)
	if err != nil {
		n.t.Fatal(err)
	}
	if partials, ok := frame.(*wire.Partials); ok {
		m.released[partials.Instance.Slot] = true
	}
	if n.watch != nil {
		n.watch(m.Self, to, frame)
	}
	if n.tamper != nil {
		frame = n.tamper(m.Self, to, frame)
	}
	if vote, ok := frame.(*wire.Consensus); ok {
		n.highestRound = max(n.highestRound, vote.Round)
	}
	if _, ok := frame.(*wire.Votes); ok {
		n.highestRound = max(n.highestRound, 1)
	}
	deliver := func() { n.post(to, engine.Received{From: m.Self, Frame: wire.Encode(sent, frame)}) }
	switch at := n.now.Add(m.lag); {
	case frame == nil:
	case m.lag > 0:
		n.delayed[at] = append(n.delayed[at], deliver)
	default:
		deliver()
	}
}

// Knows is false of votes while a test handles the frames, so that it sees one for each vote, as a member of v0.3.1 would.
func (p *process) Knows(peer cluster.OperatorID, tag byte) bool {
	n := p.network
	known := n.tamper == nil && n.intercept == nil
	if tag >= wire.TagSlotQuestion {
		known = n.members[peer] != nil && !n.wholeBodies
	}
	return known && peer != n.earlier && p.member.Self != n.earlier
}

func (p *process) Twinned() bool               { return false }
func (p *process) Contents() *sharedb.Contents { return p.shares }

func (p *process) Update(func(*sharedb.Contents) bool) error {
	p.network.t.Error("the driver changed its share database")
	return nil
}

func (p *process) Refused(duty.Duty) bool { return false }

// checkStart plays peers that answer at once, with an empty log.
func (p *process) checkStart(start recovery.Start) {
	p.After(0, func() { p.driver.HearView(dealer.View(p.network.keys.Cluster, p.shares.Record.ID, start)) })
}

func (p *process) Soon(do func()) { do() }
