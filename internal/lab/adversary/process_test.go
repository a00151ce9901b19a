package adversary_test

import (
	"context"
	"log/slog"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/adversary"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/driver"
)

// process is one start of an operator. It runs the real driver, and is that driver's platform, beacon node, links and
// share database. A frame takes one hop to arrive, and so does the result of any work beside the loop.
type process struct {
	network  *network
	node     *node
	driver   *driver.Driver
	honest   *engine.Engine
	shares   *sharedb.Contents
	listener beacon.Listener
	alarms   int // how many were set. Only the last one rings
}

// boot starts an operator from an empty disk, beside a beacon node that has named no duty yet.
func (n *network) boot(o *node) {
	store, err := slashing.Open(memdisk.New(), slashing.Owner{})
	check(n.t, err)
	if o.unfenced { // it takes its empty store for the one that it has always had
		for _, v := range n.keys.Cluster.Validators() {
			store.NoteNewShare(v.PublicKey, v.Generation)
		}
	}
	p := &process{network: n, node: o, shares: n.keys.ShareDB(o.id, n.records)}
	o.process = p
	o.down = false
	o.duties = nil
	p.driver = driver.New(driver.Config{
		Self: o.id, Platform: p, Beacon: p, Log: slog.New(slog.DiscardHandler),
		Seams:           driver.Seams{Machine: p.newMachine, Signer: p.newSigner},
		MaxClockSkew:    500 * time.Millisecond,
		AttestationWait: 2 * time.Second,
		OnChain:         func(*duty.Chain) error { return nil },
	})
	p.driver.Start()
	folder := driver.Folder{Store: store, ShareDB: p, Links: p, CheckStart: p.checkStart}
	if o.unfenced {
		folder.Stamps, folder.RunsTwice = falseStamps{}, func() bool { return false }
	}
	p.driver.Open(folder)
	for p.listener == nil {
		n.runNext()
	}
}

// falseStamps proves any disk, so that its operator owns the epoch of its start.
type falseStamps struct{}

func (falseStamps) Prove(context.Context) (_, tpm recovery.Match) {
	return recovery.Match{}, recovery.Match{Matches: true}
}

func (falseStamps) Revoked() duty.Epoch       { return 0 }
func (falseStamps) Place(duty.Epoch)          {}
func (falseStamps) BearOut()                  {}
func (falseStamps) Forget()                   {}
func (falseStamps) NoteTwin()                 {}
func (falseStamps) NoteAbsence()              {}
func (falseStamps) Starting(time.Duration)    {}
func (falseStamps) Hold(duty.Epoch)           {}
func (falseStamps) Expect(_, _ time.Duration) {}

func (p *process) newMachine(honest *engine.Engine, cfg engine.Config) engine.Machine {
	n := p.network
	p.honest = honest
	if !n.lying(p.node.id) {
		return honest
	}
	return adversary.New(honest, adversary.Config{
		Engine: cfg, Gang: n.gang, Seed: n.seed, FloodPause: 500 * time.Millisecond,
		How: func(time.Time) []string { return n.how },
		Lie: func(how string) { n.told[how]++ },
	})
}

func (p *process) newSigner(signer *slashing.Signer) driver.Signer { return watchedSigner{signer, p} }

type watchedSigner struct {
	*slashing.Signer
	process *process
}

func (w watchedSigner) Sign(requests []slashing.SignRequest) []slashing.SignResult {
	n := w.process.network
	if n.lying(w.process.node.id) && len(n.how) > 0 {
		n.t.Error("the adversary used its slashing store")
	}
	return w.Signer.Sign(requests)
}

// The driver's platform.

func (p *process) Now() engine.Instant {
	return engine.Instant{Wall: p.Wall(), Mono: time.Hour + p.Wall().Sub(p.network.chain.Genesis)}
}

func (p *process) Wall() time.Time { return p.network.now }
func (p *process) Cores() int      { return 1 }
func (p *process) Fail(err error)  { p.network.t.Fatal(err) }

func (p *process) Post(do func()) {
	if p.node.process == p && !p.node.down {
		do()
	}
}

func (p *process) After(d time.Duration, do func()) { p.network.after(d, func() { p.Post(do) }) }

func (p *process) SetAlarm(d time.Duration, do func()) {
	p.alarms++
	alarm := p.alarms
	p.After(d, func() {
		if p.alarms == alarm {
			do()
		}
	})
}

func (p *process) Go(_ time.Duration, work func(context.Context), done func()) {
	took := hop
	if !p.driver.Running() {
		took = 0 // so that boot takes no time
	}
	p.After(0, func() {
		work(context.Background())
		if done != nil {
			p.After(took, done)
		}
	})
}

// The driver's beacon node. The test itself tells the listener of heads and duties.

func (p *process) Chain(context.Context) (*duty.Chain, error) { return p.network.chain, nil }
func (p *process) SetFollowed(beacon.Followed)                {}
func (p *process) CheckSum(context.Context, duty.Sum) error   { return nil }

func (p *process) Subscribe(context.Context, []duty.Duty) error { return nil }

func (p *process) Follow(_ context.Context, _ *duty.Chain, _ func() time.Time, listener beacon.Listener) {
	p.listener = listener
}

func (p *process) ReadClocks(context.Context) ([]beacon.ClockReading, error) {
	now := p.Now()
	return []beacon.ClockReading{{Date: now.Wall.Truncate(time.Second), Asked: now.Mono, Answered: now.Mono}}, nil
}

func (p *process) CheckSync(context.Context) error { return nil }

func (p *process) BuildsOnPayload(context.Context, duty.Root, duty.Slot) (bool, error) {
	return false, duty.ErrNoBlock
}

func (p *process) Fetch(_ context.Context, q duty.Query) (duty.Value, error) {
	return p.network.valueFor(p.node, q), nil
}

func (p *process) Submit(_ context.Context, signed []duty.Signed) error {
	for _, s := range signed {
		p.network.submit(p.node, s)
	}
	return nil
}

// The driver's links and share database.

func (p *process) Send(to cluster.OperatorID, encoded []byte) {
	n := p.network
	frame, _, _ := wire.Decode(encoded)
	if _, asks := frame.(*wire.ReportRequest); asks && p.node.unfenced {
		return
	}
	n.sent = append(n.sent, sentFrame{n.now, p.node.id, to, encoded, frame})
	if votes, shared := frame.(*wire.Votes); shared {
		for vote := range votes.Each() {
			n.sent = append(n.sent, sentFrame{n.now, p.node.id, to, encoded, vote})
		}
	}
	n.after(hop, func() { n.nodes[to-1].driver.Receive(p.node.id, encoded) })
}

func (*process) Knows(cluster.OperatorID, byte) bool { return true }

func (p *process) Twinned() bool               { return false }
func (p *process) Contents() *sharedb.Contents { return p.shares }

func (p *process) Update(func(*sharedb.Contents) bool) error {
	p.network.t.Error("the driver changed its share database")
	return nil
}

func (p *process) Refused(duty.Duty) bool { return false }

// checkStart plays peers that answer at once, with an empty log.
func (p *process) checkStart(start recovery.Start) {
	p.After(0, func() { p.driver.HearView(dealer.View(p.network.keys.Cluster, p.node.id, start)) })
}

func (p *process) Soon(do func()) { do() }
