package driver

import (
	"context"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// overloaded is a platform whose clock goes on while work waits for a processor.
type overloaded struct {
	heldWork
	now time.Time
}

func (p *overloaded) Wall() time.Time           { return p.now }
func (*overloaded) After(time.Duration, func()) {}
func (*overloaded) Soon(do func())              { do() }

// takingNode is a beacon node that takes every signature.
type takingNode struct {
	Beacon
	took []duty.Signed
}

func (n *takingNode) Submit(_ context.Context, done []duty.Signed) error {
	n.took = append(n.took, done...)
	return nil
}

// submittedAfter makes a signature 100 ms before its deadline, has its submission wait for a processor,
// and reports whether the node got it.
func submittedAfter(wait time.Duration) bool {
	chain := &duty.Chain{
		Genesis: time.Unix(1_700_000_000, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 32, Deadline: 4 * time.Second,
	}
	vote := duty.Duty{Kind: duty.KindAttestation, Slot: 100}
	platform, node := &overloaded{now: chain.DueAt(vote).Add(-100 * time.Millisecond)}, new(takingNode)
	d := &Driver{cfg: Config{Beacon: node}, platform: platform, chain: chain, duties: tracker.New(1, chain)}
	d.submits = outbox[duty.Signed]{driver: d, due: d.lastDue, send: d.submit}

	d.submits.add(duty.Signed{Duty: vote})
	d.submits.flush()
	platform.now = platform.now.Add(wait)
	for _, work := range platform.work {
		work()
	}
	return len(node.took) > 0
}

func TestASignatureIsSubmittedUntilItsDeadline(t *testing.T) {
	if !submittedAfter(99 * time.Millisecond) {
		t.Error("a signature was not submitted, 1 ms before its deadline")
	}
}

func TestAnOverloadedOperatorSubmitsNothingAfterTheDeadline(t *testing.T) {
	if submittedAfter(3 * time.Second) {
		t.Error("a signature was submitted 2.9 s after its deadline")
	}
}

// countingLinks counts the frames that they are given.
type countingLinks struct {
	Links
	sent int
}

func (l *countingLinks) Send(cluster.OperatorID, []byte) { l.sent++ }

// The engine released a partial in time, but its step took until after the deadline.
func TestAnOverloadedOperatorSendsNoPartialAfterTheDeadline(t *testing.T) {
	chain := &duty.Chain{
		Genesis: time.Unix(1_700_000_000, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 32, Deadline: 4 * time.Second,
	}
	due, links := chain.Due(100), new(countingLinks)
	d := &Driver{platform: &overloaded{now: due.Add(70 * time.Millisecond)}, chain: chain, folder: &Folder{Links: links}}
	frame := &wire.Partials{Instance: wire.Instance{Kind: duty.KindAttestation, Slot: 100}, Message: duty.Attestation{}}
	d.perform(engine.Send{To: 2, Frame: wire.Encode(due.Add(-100*time.Millisecond), frame)})
	if links.sent > 0 {
		t.Error("a partial was sent 70 ms after its deadline")
	}
}
