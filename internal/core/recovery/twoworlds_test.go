package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Each test here has the two worlds of an assumption. The member must vote in the harmless one, and the same vote
// is slashable in the other. See journal/decisions/assumptions.md.

// inputs returns all that a member can read by itself: its disk, its clocks and its nodes' clocks.
func (o *operator) inputs() string {
	now := o.instant()
	text := fmt.Sprintln(now.Wall.Sub(o.chain.Genesis), now.Mono)
	for _, reading := range o.readClocks() {
		text += fmt.Sprintln(reading.Date.Sub(o.chain.Genesis), reading.Asked, reading.Answered)
	}
	for _, name := range o.disk.Names() {
		file, err := o.disk.ReadFile(name)
		text += fmt.Sprintf("%s %x %v\n", name, file, err)
	}
	return text
}

// expectAlike fails if the member could tell the worlds apart. It then does the same in both.
func expectAlike(t *testing.T, harmless, harmful *operator, then func(*operator)) {
	t.Helper()
	expect(t, "the inputs where a vote slashes", harmful.inputs(), harmless.inputs())
	then(harmless)
	then(harmful)
	expect(t, "the inputs afterwards", harmful.inputs(), harmless.inputs())
}

func (o *operator) votes(s duty.Slot, source duty.Epoch) {
	o.t.Helper()
	o.runTo(s, time.Second)
	o.plans(s, source)
	o.signs(s, source)
}

func TestACopyWhoseOriginalRunsUnheardLooksLikeItsSuccessor(t *testing.T) {
	copyOf := func(original *operator) *operator {
		o := newOperator(t, 45, midSlot)
		o.start(original.image())
		o.runTo(52, time.Second)
		return o
	}
	dead, running := owner(t, 45), owner(t, 45)
	successor, twin, reported := copyOf(dead), copyOf(running), copyOf(running)
	running.votes(52, 3)
	expectAlike(t, successor, twin, func(o *operator) { o.plans(52, 3) })

	// One peer that is linked to both reports that, and the driver takes its word for a start.
	reported.Clock.StartAgain()
	reported.runTo(55, time.Second)
	reported.refuses(55, 3)
}

// The node names the source 1 in epoch 6. In the harmful world it had named 4 in epoch 5.
func TestARestoredDiskThatIsVouchedForLooksLikeOneThatWasOff(t *testing.T) {
	for name, vouch := range map[string]func(*operator){
		"by a person":     func(o *operator) { o.do(o.Vouch) },
		"by the guardian": func(o *operator) { o.poolVouches(6) },
	} {
		t.Run(name, func(t *testing.T) {
			off, restored, current, emptied := keeper(t, 49), keeper(t, 49), keeper(t, 49), startedIn(t, 52)
			old := restored.image()
			restored.votes(52, 4)
			restored.start(old)
			off.now = restored.now
			off.start(off.image())
			expectAlike(t, off, restored, func(o *operator) {
				o.runTo(65, time.Second)
				o.refuses(65, 1)
				vouch(o)
				o.allows(65, 1, nil)
			})

			// No vouch outweighs what the disk does show, nor counts for a disk that shows its loss.
			current.votes(52, 4)
			current.start(current.image())
			for _, o := range []*operator{current, emptied} {
				o.runTo(65, time.Second)
				o.sees(65, 1)
				if vouch(o); o.Guard.Allows(o.validator(0), 65, o.vote(65, 1)) == nil {
					t.Error("it may surround a vote of epoch 5")
				}
			}
		})
	}
}

// In the harmless world the member restarts in slot 48, every clock is right, and the third peer is dead.
func TestARestoreWithEveryClockBehindLooksLikeAnEarlierStart(t *testing.T) {
	restarted := owner(t, 47)
	restarted.runTo(48, time.Second)
	restarted.start(restarted.image())
	restarted.Clock.AwaitPeers()
	restarted.hearsClock(2, 0)
	restarted.hearsClock(3, 0)
	restarted.runTo(55, time.Second)
	expectAlike(t, restarted, restoredBehind(t, 2), func(o *operator) { o.plans(55, 4) })

	// One peer that is behind too, or lies, is not enough.
	restoredBehind(t, 1).refuses(55, 4)
}

// A machine is saved just before slot 50. Each run of the rig is the same until then, so one stands for the snapshot.
func TestAYoungSnapshotLooksLikeADelay(t *testing.T) {
	saved := func() *operator {
		o := owner(t, 49)
		o.runTo(50, -100*ms)
		o.starts = 0
		return o
	}
	resumed := func(age time.Duration) *operator {
		o := saved()
		o.resume(age)
		o.frozen, o.wallAhead, o.wakeAt = 0, 0, o.wakeAt.Add(-age) // it gets the host's clocks
		o.run(0)
		return o
	}
	ranOn, delayed := saved(), saved()
	expect(t, "what is saved", saved().inputs(), ranOn.inputs())
	ranOn.run(200 * ms)
	ranOn.plans(50, 4)
	ranOn.signs(50, 4)

	delayed.stall(800 * ms)
	expectAlike(t, delayed, resumed(800*ms), func(o *operator) {
		o.plans(50, 4)
		expect(t, "slot 50 has begun", o.begun(50), true)
	})

	// One that is a second late for its timer counts as a start.
	older := resumed(1200 * ms)
	older.run(time.Second)
	expect(t, "its starts", older.starts, 1)
	older.expectNoSecondVote(50)
}
