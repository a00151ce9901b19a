package adversary_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func attestation(s duty.Slot) duty.Duty { return duty.Duty{Kind: duty.KindAttestation, Slot: s} }
func proposal(s duty.Slot) duty.Duty    { return duty.Duty{Kind: duty.KindProposal, Slot: s} }

// runEveryLead gives the committee an attestation and a proposal under each first leader, one an epoch. All must land.
func (n *network) runEveryLead() {
	n.t.Helper()
	for _, o := range n.nodes {
		current, _ := n.chain.SlotAt(n.now)
		s := n.slotLedBy(o.id, n.chain.FirstSlot(n.chain.EpochOf(current)+1))
		n.issue(attestation(s))
		n.issue(proposal(s))
		n.runSlot(s)
		if !n.landed[attestation(s)] || !n.landed[proposal(s)] {
			n.t.Errorf("under leader %d, the attestation landed: %v, the proposal: %v", o.id, n.landed[attestation(s)], n.landed[proposal(s)])
		}
	}
}

var symptoms = map[string]func(*network) error{
	"silent": func(n *network) error {
		return expect(!slices.ContainsFunc(n.sent, func(s sentFrame) bool { return n.lying(s.from) }), "no frame at all")
	},
	"equivocate":    equivocates,
	"invalid_value": proposesInVain,
	"stall":         stalls,
	"withhold":      withholds,
	"bad_signature": counts("bad votes", func(c engine.Counters) uint64 { return c.BadVotes }),
	"bad_partial":   spoilsPartials,
	"round_spam": func(n *network) error {
		votes, _ := fromAdversary[*wire.Consensus](n)
		last := slices.ContainsFunc(votes, func(m *wire.Consensus) bool { return m.Round == qbft.MaxRound })
		return expect(last && n.honestCounters(func(c engine.Counters) uint64 { return c.BadVotes }) > 0, "every round, and forged proofs")
	},
	"replay": func(n *network) error {
		stale := n.honestCounters(func(c engine.Counters) uint64 { return c.Untimely })
		return expect(stale > 0 && n.honestCounters(func(c engine.Counters) uint64 { return c.BadVotes }) > 0, "old frames, and votes out of place")
	},
	"flood":   counts("frames over the allowance", func(c engine.Counters) uint64 { return c.Crowded }),
	"garbage": counts("malformed frames", func(c engine.Counters) uint64 { return c.Malformed }),
	"false_history": func(n *network) error {
		partials, _ := fromAdversary[*wire.Partials](n)
		return expect(len(partials) == 0, "no partial")
	},
	"wrong_target": func(n *network) error {
		votes, _ := fromAdversary[*wire.Consensus](n)
		choices := slices.DeleteFunc(votes, func(m *wire.Consensus) bool { return m.Instance.Kind != duty.KindAttestation || m.Value == nil })
		return expect(len(choices) > 0 && !slices.ContainsFunc(choices, n.hasRightTarget), "another target in every attestation")
	},
	"mixed": func(n *network) error {
		return expect(len(n.told) >= 5 && n.told["flood"]+n.told["wrong_target"] == 0, "many lies, but no flood and no wrong target")
	},
}

// hasRightTarget reports whether a message's value is anything but a well-formed attestation with another target root.
func (n *network) hasRightTarget(m *wire.Consensus) bool {
	value, _ := duty.ParseValue(duty.KindAttestation, m.Value)
	told, parsed := value.(duty.Attestation)
	own, _ := n.valueFor(n.nodes[0], duty.Query{Kind: m.Instance.Kind, Slot: m.Instance.Slot}).(duty.Attestation)
	return !parsed || told.Target.Root == own.Target.Root
}

func expect(holds bool, what string) error {
	if !holds {
		return fmt.Errorf("want %s", what)
	}
	return nil
}

func counts(what string, counter func(engine.Counters) uint64) func(*network) error {
	return func(n *network) error { return expect(n.honestCounters(counter) > 0, what) }
}

func equivocates(n *network) error {
	type turn struct {
		wire.Instance
		qbft.Type
		qbft.Round
	}
	stories := map[turn]map[qbft.Digest]bool{}
	votes, _ := fromAdversary[*wire.Consensus](n)
	for _, m := range votes {
		if at := (turn{m.Instance, m.Type, m.Round}); stories[at] == nil {
			stories[at] = map[qbft.Digest]bool{}
		}
		stories[turn{m.Instance, m.Type, m.Round}][qbft.DigestOf(slices.Concat(m.Digest[:], m.Value))] = true
	}
	for at, digests := range stories {
		if at.Type != qbft.RoundChange && len(digests) != len(n.nodes)-len(n.gang) {
			return fmt.Errorf("%+v had %d values, want one for each honest member", at, len(digests))
		}
	}
	led, prepared := n.answersToAdversary()
	valid, invalid := n.choicesOfAdversary()
	return expect(led == 1 && prepared == len(n.nodes)-len(n.gang) && valid > 0 && invalid == 0, "each honest member to find its value valid")
}

// choicesOfAdversary counts the attestations that the adversary told honest members it had chosen in the round with no leader.
func (n *network) choicesOfAdversary() (valid, invalid int) {
	votes, _ := fromAdversary[*wire.Consensus](n)
	for _, m := range votes {
		if m.Type != qbft.Prepare || m.Round != 1 || m.Instance.Kind != duty.KindAttestation {
			continue
		}
		value, err := duty.ParseValue(duty.KindAttestation, m.Value)
		query := duty.Query{Kind: m.Instance.Kind, Slot: m.Instance.Slot}
		view := duty.View{Query: query, Own: n.valueFor(n.nodes[0], query)}
		if err == nil && m.Digest == qbft.DigestOf(m.Value) && value.Fits(view) == nil && value.Message().Check(n.chain, attestation(m.Instance.Slot)) == nil {
			valid++
		} else {
			invalid++
		}
	}
	return valid, invalid
}

// answersToAdversary counts the first rounds that the adversary proposed in, and the honest Prepares in them.
func (n *network) answersToAdversary() (led, prepared int) {
	instances := map[wire.Instance]bool{}
	for _, s := range n.sent {
		m, ok := s.frame.(*wire.Consensus)
		switch {
		case !ok || m.Round != 1:
		case m.Type == qbft.Propose && s.from == adversaryID:
			instances[m.Instance] = true
		case m.Type == qbft.Prepare && instances[m.Instance] && !n.lying(s.from) && s.to == adversaryID:
			prepared++
		}
	}
	return len(instances), prepared
}

func proposesInVain(n *network) error {
	led, prepared := n.answersToAdversary()
	valid, invalid := n.choicesOfAdversary()
	return expect(led == 1 && prepared == 0 && valid == 0 && invalid > 0, "invalid choices, and proposals that no honest member prepares")
}

func withholds(n *network) error {
	helped := map[wire.Instance]cluster.OperatorID{}
	votes, sent := fromAdversary[*wire.Consensus](n)
	for i, m := range votes {
		if m.Type == qbft.Commit {
			if other := helped[m.Instance]; other != 0 && other != sent[i].to {
				return fmt.Errorf("both %d and %d were sent a Commit", other, sent[i].to)
			}
			helped[m.Instance] = sent[i].to
		}
	}
	return expect(len(helped) > 0, "Commits for one member")
}

func stalls(n *network) error {
	for _, s := range n.sent {
		into := s.at.Sub(n.chain.Genesis) % n.chain.SlotLength
		_, partial := s.frame.(*wire.Partials)
		if m, ok := s.frame.(*wire.Consensus); ok && m.Type == qbft.Commit && m.Round == qbft.MaxRound && m.Digest == (qbft.Digest{}) {
			continue // its sign of life
		}
		earliest := 700 * time.Millisecond // of a round of 1 s
		if m, ok := s.frame.(*wire.Consensus); ok && m.Instance.Kind == duty.KindProposal {
			earliest = 126 * time.Millisecond // of a proposal's shortest round, which has 180 ms
		}
		if _, ok := s.frame.(*wire.Piece); ok {
			earliest = 126 * time.Millisecond
		}
		if s.from == adversaryID && (into < earliest || partial && into < 3700*time.Millisecond || into >= n.chain.Deadline) {
			return fmt.Errorf("a %T left %v into its slot", s.frame, into)
		}
	}
	_, prepared := n.answersToAdversary()
	return expect(prepared > 0, "late proposals that still count")
}

func spoilsPartials(n *network) error {
	frames, _ := fromAdversary[*wire.Partials](n)
	onCurve := 0
	for _, f := range frames {
		if _, err := tbls.ParseSignature(f.Signatures[0].Point[:]); err == nil {
			onCurve++
		}
	}
	found := n.honestCounters(func(c engine.Counters) uint64 { return c.BadPartials })
	return expect(2*onCurve > len(frames) && found > 0, "curve points that honest members try, and find bad")
}

// loseADisk has an honest member ask for this epoch's plans. The next duties must land all the same.
func (n *network) loseADisk() {
	n.t.Helper()
	current, _ := n.chain.SlotAt(n.now)
	o := n.nodes[len(n.nodes)-1]
	n.boot(o)
	n.issue(attestation(current), o)
	n.runEveryLead()
}

func TestEachLieIsToldAndBeaten(t *testing.T) {
	tier.Slow(t)
	for how, symptom := range symptoms {
		for f := 1; f <= 2; f++ {
			t.Run(fmt.Sprintf("%s by %d", how, f), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, f, how)
				n.runEveryLead()
				if how == "false_history" {
					n.loseADisk()
				}
				check(t, symptom(n))
				if how != "mixed" && (n.told[how] == 0 || len(n.told) != 1) {
					t.Errorf("lies counted: %v", n.told)
				}
				if n.byAdversary > 0 || len(n.judge.Slashed()) > 0 {
					t.Errorf("the adversary submitted %d signatures, and validators %v were slashed", n.byAdversary, n.judge.Slashed())
				}
			})
		}
	}
}

// splitSymptoms show only when the heads are split, so that attestations need rounds with a leader.
var splitSymptoms = map[string]func(*network, *wire.Consensus) bool{
	"equivocate": func(_ *network, m *wire.Consensus) bool {
		return m.Type == qbft.RoundChange && len(m.Reports) == 1 && m.Reports[0].Prepared == 1 && m.Instance.Kind == duty.KindAttestation
	},
	"wrong_target": func(n *network, m *wire.Consensus) bool { return m.Type == qbft.Propose && !n.hasRightTarget(m) },
	"withhold":     func(_ *network, m *wire.Consensus) bool { return m.Type == qbft.Decided },
	"round_spam": func(n *network, m *wire.Consensus) bool {
		voters := agreement.Voters(n.keys.Cluster, m.Instance)
		return m.Type == qbft.Propose && m.Round > 1 && !voters.Free(m.Reports) && !voters.Bound(m.Reports, qbft.DigestOf(m.Value))
	},
}

func TestEachLieIsBeatenThoughTheHeadsAreSplit(t *testing.T) {
	tier.Slow(t)
	for how := range symptoms {
		for f := 1; f <= 2; f++ {
			t.Run(fmt.Sprintf("%s by %d", how, f), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, f, how)
				for _, o := range n.nodes {
					o.bait = func(a *duty.Attestation) { a.Head[1] = byte(o.id % 2) }
				}
				n.runEveryLead()
				votes, _ := fromAdversary[*wire.Consensus](n)
				if shows := splitSymptoms[how]; shows != nil && !slices.ContainsFunc(votes, func(m *wire.Consensus) bool { return shows(n, m) }) {
					t.Error("the lie did not show")
				}
				if n.byAdversary > 0 || len(n.judge.Slashed()) > 0 {
					t.Errorf("the adversary submitted %d signatures, and validators %v were slashed", n.byAdversary, n.judge.Slashed())
				}
			})
		}
	}
}

func TestAllLiesAtOnceReplayFromTheSeed(t *testing.T) {
	run := func() []sentFrame {
		n := newNetwork(t, 1, "equivocate", "stall", "withhold", "bad_partial", "round_spam", "replay", "garbage", "flood", "mixed")
		n.runEveryLead()
		return n.sent
	}
	same := func(a, b sentFrame) bool { return a.at.Equal(b.at) && a.to == b.to && bytes.Equal(a.bytes, b.bytes) }
	if !slices.EqualFunc(run(), run(), same) {
		t.Error("two runs from one seed differ")
	}
}

func TestHonestEngineTakesOver(t *testing.T) {
	n := newNetwork(t, 1, "silent")
	n.runEveryLead()
	current, _ := n.chain.SlotAt(n.now)
	next := n.chain.FirstSlot(n.chain.EpochOf(current) + 1)
	n.issue(attestation(next))
	n.runSlot(next - 1)
	n.how, n.nodes[1].down = nil, true
	n.runSlot(next)
	if status := n.nodes[0].honest.State(); !n.landed[attestation(next)] || status.StartSlot != 0 {
		t.Errorf("the former adversary was needed, and failed: %+v", status)
	}
}

func TestFalseHistoryGoesBothWaysAndDoesNotWait(t *testing.T) {
	const asks = 24
	n := newNetwork(t, 1, "false_history")
	sources := map[duty.Epoch]int{}
	for s := range duty.Slot(asks) {
		n.runSlot(s)
		before, _ := fromAdversary[*wire.Reports](n)
		n.nodes[0].driver.Receive(2, wire.Encode(n.now, &wire.ReportRequest{}))
		answers, _ := fromAdversary[*wire.Reports](n)
		if len(answers) != len(before)+1 {
			t.Fatalf("slot %d: %d answers", s, len(answers)-len(before))
		}
		sources[answers[len(before)].Reports[0].Plan.Source]++
	}
	if sources[0] == 0 || sources[math.MaxUint64] == 0 {
		t.Errorf("answers by source: %v", sources)
	}
}

// FuzzFrame holds the adversary to surviving its own gang, and members that are broken.
func FuzzFrame(f *testing.F) {
	f.Add(wire.Encode(time.Time{}, &wire.ReportRequest{}))
	id := wire.Instance{Slot: 1, Kind: duty.KindAttestation}
	f.Add(wire.Encode(time.Time{}, &wire.Consensus{Instance: id, Message: qbft.Message{Type: qbft.RoundChange, Round: 2}}))
	f.Add(wire.Encode(time.Time{}, &wire.Partials{Instance: id, Message: duty.Attestation{}, Signatures: make([]wire.PartialSignature, 1)}))
	f.Fuzz(func(t *testing.T, b []byte) {
		n := newNetwork(t, 1, "equivocate", "round_spam", "replay", "false_history")
		n.runUntil(n.chain.Start(1))
		frame, _, _ := wire.Decode(b)
		switch committee := n.keys.Cluster.Committees()[0].ID; frame := frame.(type) {
		case *wire.Consensus:
			frame.Instance.Committee = committee
		case *wire.Partials:
			frame.Instance.Committee = committee
		}
		if frame != nil {
			b = wire.Encode(n.now, frame)
		}
		n.nodes[0].driver.Receive(2, b)
		n.runSlot(1)
	})
}
