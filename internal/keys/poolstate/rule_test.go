package poolstate_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

const rulesPause = 24 * time.Hour

// Operator 14 is admitted, and no spare.
var usualRule = Order{Rule: &mandate.AutoReplacePolicy{Spares: testpool.IDs(10, 13), After: time.Hour, Pause: rulesPause}}

// newRuled returns a pool with an auto-replace policy, in which the first so many operators hold theKey.
func newRuled(t *testing.T, size cluster.OperatorID) pool {
	p := newPool(t)
	p.Import(theSecret, testpool.IDs(1, size), duty.Watermark{})
	p.orders(usualRule, nil)
	return p
}

// accused returns the replacement for any move, which some operators accuse. With none named, all members that stay do.
func (p pool) accused(leaver cluster.OperatorID, moves []mandate.Move, by ...cluster.OperatorID) Entry {
	if by == nil {
		by = slices.DeleteFunc(slices.Clone(p.key().Members()), func(id cluster.OperatorID) bool { return id == leaver })
	}
	accusation := Accusation{Rule: p.State.Rule.Mandate, Leaver: leaver, At: mandate.MomentOf(p.Now), Move: moves[0]}
	seat := ReplacedSeat{Move: moves[0]}
	for _, id := range by {
		seat.Accusers = append(seat.Accusers, Accuser{Member: id, Signature: manifest.Sign(testpool.Identity(id), accusation.Digest())})
	}
	return Entry{Replacement: &Replacement{Leaver: leaver, At: accusation.At, Seats: []ReplacedSeat{seat}}}
}

func (p pool) mends(leaver, spare cluster.OperatorID, want any) {
	p.t.Helper()
	p.writes(p.Replacement(leaver, spare, theID), want)
}

// replaces fills a seat, deals it, and lets the rule's pause pass.
func (p pool) replaces(leaver, spare cluster.OperatorID) {
	p.t.Helper()
	p.mends(leaver, spare, nil)
	p.writes(p.proved(), nil)
	p.Wait(rulesPause)
}

var closeReplacements = Entry{Replacement: &Replacement{}}

func TestAMendingTakesAThresholdOfTrueAccusations(t *testing.T) {
	p := newRuled(t, 7)
	to := move(1, ids{1, 2, 3, 4, 5, 6, 10})
	p.writes(p.accused(7, to, 1, 2, 3, 4), "only 4 of its 7")
	p.writes(p.accused(7, to, 1, 2, 3, 4, 4), "doubled")
	p.writes(p.accused(7, to, 1, 2, 3, 4, 10), "no member's")
	p.writes(p.accused(7, to, 1, 2, 3, 4, 7), "no member's")

	otherSpare, later, underTheOldRule := p.accused(7, to), p.accused(7, to), p.accused(7, to)
	otherSpare.Replacement.Seats[0].Members = ids{1, 2, 3, 4, 5, 6, 11}
	later.Replacement.At += 1000
	p.writes(otherSpare, "forged")
	p.writes(later, "forged")
	before := p.orders(usualRule, nil)
	p.writes(underTheOldRule, "forged")

	p.writes(p.accused(7, to, 1, 2, 3, 4, 5), nil)
	if !p.key().Open.ByRule() || p.State.LastMandate != before {
		t.Errorf("the open move is %+v, and the last mandate went from %v to %v", p.key().Open, before, p.State.LastMandate)
	}
}

func TestAnAccusationLastsTwoEpochs(t *testing.T) {
	p := newRuled(t, 4)
	p.InEpoch(20)
	signed := p.Now
	replacement := p.Replacement(4, 10, theID)
	for after, want := range map[time.Duration]any{
		-MaxLead - slot: ErrUntimely, -MaxLead: nil, 2 * testpool.Epoch: nil, 2*testpool.Epoch + slot: ErrUntimely,
	} {
		fork := p.fork()
		fork.Now = signed.Add(after)
		fork.writes(replacement, want)
	}
	for after, want := range map[time.Duration]any{MaxLead: nil, 2 * MaxLead: "check the clocks", -2 * MaxLead: "check the clocks"} {
		expect(t, Accusation{At: replacement.Replacement.At}.CheckPresent(signed.Add(after)), want)
	}
}

func TestAMendingGivesOnlyTheLeaversSeatAndOnlyToASpare(t *testing.T) {
	p := newRuled(t, 4)
	p.mends(4, 14, "no spare")
	p.mends(4, 13, "provider=acme")
	for _, to := range []ids{{1, 2, 4, 10}, {1, 2, 10, 11}, {1, 2, 3, 10, 11, 12, 14}} {
		p.writes(p.accused(4, move(1, to)), "only the leaver's seat")
	}
	p.writes(p.accused(5, move(1, ids{1, 2, 3, 10})), "no seat")
	p.writes(p.accused(4, move(0, ids{1, 2, 3, 10})), "next generation")

	p.orders(Order{Retire: ids{10}}, nil)
	p.mends(4, 10, "no spare")
	p.mends(4, 11, nil)

	// A bar also holds for the move that is open.
	proved := p.proved()
	p.orders(Order{Placement: &mandate.PlacementChange{Bar: ids{11}}}, nil)
	p.writes(proved, ErrNoOpenMove)
	p.mends(4, 11, "no spare")
}

func TestMendingsNeverAddUpToOverFSeats(t *testing.T) {
	p := newRuled(t, 7)
	p.replaces(7, 10)
	p.replaces(6, 11)
	p.mends(5, 12, ErrReplacedOften)
	p.orders(usualRule, nil)
	p.mends(5, 12, ErrReplacedOften)

	// A spare can be replaced in its turn, and is no spare from then on.
	p.replaces(10, 12)
	p.mends(11, 10, "no spare")

	// A mandate that names the members makes them the guardian's.
	p.orders(reshare(4, p.key().Members()), nil)
	p.writes(p.proved(), nil)
	p.mends(5, 13, nil)
}

func TestTheRulePausesBetweenLeaversByBlockTime(t *testing.T) {
	p := newRuled(t, 7)
	heldBack := p.Replacement(7, 10, theID)
	p.Wait(2 * testpool.Epoch)
	p.writes(heldBack, nil)
	p.Wait(rulesPause - slot)
	p.mends(7, 11, nil)
	p.writes(closeReplacements, nil)
	p.mends(6, 10, "one operator in 24h")
	p.Wait(slot)
	p.mends(6, 10, nil)
	p.mends(7, 10, "one operator in 24h")
}

func TestTheHotKeyCannotFillTheLogWithMendings(t *testing.T) {
	p := newRuled(t, 4)
	p.writes(closeReplacements, "no move to close")
	for range ReplacementsAtOnce {
		p.mends(4, 10, nil)
	}
	p.mends(4, 10, "the next in an epoch")
	p.Wait(testpool.Epoch)
	p.mends(4, 10, nil)
	p.mends(4, 10, "the next in an epoch")
}

func TestAMandateComesBeforeTheRule(t *testing.T) {
	p := newRuled(t, 4)
	p.mends(4, 10, nil)
	p.orders(reshare(1, ids{1, 2, 3, 14}), nil)
	p.mends(4, 10, ErrMandateOpen)
	p.writes(closeReplacements, "no move to close")
	p.orders(usualRule, nil)
	if open := p.key().Open; open == nil || !slices.Contains(open.Members, 14) {
		t.Fatalf("the end of a rule has left the open move %+v", open)
	}

	// A mandate that loses the race is stale, so its command drafts it again.
	p = newRuled(t, 4)
	p.replaces(4, 10)
	p.orders(reshare(1, ids{1, 2, 3, 14}), ErrStale)
}

func TestWhatEndsARule(t *testing.T) {
	for name, end := range map[string]func(pool){
		"a withdrawal":   func(p pool) { p.orders(Order{Rule: &mandate.AutoReplacePolicy{}}, nil) },
		"a new guardian": func(p pool) { expect(p.t, p.OrderAndWait(Order{Guardian: guardianOf("heir")}), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newRuled(t, 4)
			replacement := p.Replacement(4, 10, theID)
			p.writes(replacement, nil)
			if end(p); p.key().Open != nil {
				t.Error("the rule's move is still open")
			}
			p.writes(replacement, ErrNoRule)
		})
	}
}

func TestARuleNamesAdmittedSparesAndTimesOfAnEpoch(t *testing.T) {
	p := newPool(t)
	rule := func(spare cluster.OperatorID, after, pause time.Duration) Order {
		return Order{Rule: &mandate.AutoReplacePolicy{Spares: ids{spare}, After: after, Pause: pause}}
	}
	p.orders(rule(15, time.Hour, time.Hour), "not admitted")
	p.orders(rule(10, time.Minute, time.Hour), "at least one epoch")
	p.orders(rule(10, time.Hour, 0), "at least one epoch")
}

func TestTheLargestMendingAndTheMostSwitchesFitARecord(t *testing.T) {
	const large = 1 << 31
	seat := ReplacedSeat{Move: move(large, testpool.IDs(large, large+12))[0], Accusers: slices.Repeat([]Accuser{{Member: large}}, 12)}
	sw := Switch{Key: theKey, Generation: large, History: duty.Watermark{Source: 1 << 63, Target: 1 << 63, Slot: 1 << 63}}
	for _, entry := range []Entry{
		{Replacement: &Replacement{Seats: slices.Repeat([]ReplacedSeat{seat}, MaxReplaced)}},
		{Switches: &Switches{List: slices.Repeat([]Switch{sw}, mandate.MaxItems)}},
	} {
		if size := len(EntryFormat.Encode(&entry)); size > lane.MaxEntry-100 {
			t.Errorf("%s: %d bytes", entry.Summary(), size)
		}
	}
}
