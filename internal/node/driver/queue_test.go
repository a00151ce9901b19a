package driver

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// heldWork is a platform on which work begins only when the test says so.
type heldWork struct {
	Platform
	work []func()
}

func (p *heldWork) Go(_ time.Duration, work func(context.Context), done func()) {
	p.work = append(p.work, func() { work(context.Background()); done() })
}

func TestWorkersTakeWhatIsLeftWhenTheyBegin(t *testing.T) {
	var batches [][]int
	note := func(batch []int) func() { return func() { batches = append(batches, batch) } }
	platform := new(heldWork)
	q := newQueue(platform, 2, note, note)
	for i := 1; i <= 8; i++ {
		q.push(i)
	}
	if len(platform.work) != 2 {
		t.Fatalf("%d workers were called, of 2", len(platform.work))
	}
	platform.work[0]()
	q.drop(func(i int) bool { return i%2 == 0 })
	for i := 1; i < len(platform.work); i++ {
		platform.work[i]()
	}
	if want := [][]int{{1, 2}, {3, 5}, {7}}; !slices.EqualFunc(batches, want, slices.Equal) {
		t.Errorf("the batches were %v, not %v", batches, want)
	}
}

func TestABlockDoesNotWaitForABacklog(t *testing.T) {
	var batches [][]int
	note := func(batch []int) func() { return func() { batches = append(batches, batch) } }
	platform := new(heldWork)
	q := newQueue(platform, 30, note)
	for i := range 40 {
		q.push(i)
	}
	q.pushAs(forBlock, -1)
	q.pushAs(forBlock, -2)
	q.pushAs(onlyOurs, 100)
	q.drop(func(i int) bool { return i < 2 && i >= 0 })
	platform.work[0]()
	platform.work[1]()
	q.pushAs(forBlock, -3)
	platform.work[2]()
	if len(batches) != 3 || !slices.Equal(batches[0], []int{-1, -2}) || len(batches[1]) != 30 || batches[1][0] != 100 {
		t.Fatalf("the batches were %v", batches)
	}
	if want := []int{-3, 31, 32, 33, 34, 35, 36, 37, 38, 39}; !slices.Equal(batches[2], want) {
		t.Errorf("a small batch was %v, not %v", batches[2], want)
	}
}

func TestAQueueThatYieldsStillWorksForABlock(t *testing.T) {
	var done []int
	platform := new(heldWork)
	q := newQueue(platform, 30, func(batch []int) func() { return func() { done = append(done, batch...) } })
	yields := true
	q.yields = func() bool { return yields }
	q.push(1)
	q.pushAs(forBlock, 2)
	platform.work[0]()
	if len(platform.work) != 1 || !slices.Equal(done, []int{2}) {
		t.Fatalf("%d workers did %v", len(platform.work), done)
	}
	yields = false
	q.callWorker()
	platform.work[1]()
	if !slices.Equal(done, []int{2, 1}) {
		t.Errorf("the workers did %v", done)
	}
}

func TestASignerWithABacklogBeginsWithTheLeastSlack(t *testing.T) {
	var order []int
	platform := new(heldWork)
	q := newQueue(platform, wholeQueue, func(batch []int) func() { return func() { order = batch } })
	for _, slack := range []int{2, 1, 0} {
		q.pushAs(priorityOfPartial(duty.Duty{Kind: duty.KindAttestation}, slack), slack)
	}
	q.pushAs(priorityOfPartial(duty.Duty{Kind: duty.KindProposal}, 3), 3)
	if platform.work[0](); !slices.Equal(order, []int{3, 0, 1, 2}) {
		t.Errorf("the block has a slack of 3, and the order is %v", order)
	}
}
