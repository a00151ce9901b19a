package beacon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/duty"
)

const testSlot = time.Second

// rig is a beacon node and a listener, on synctest's clock. Blocks come 100 ms into each slot. Each list of
// duties has one, and its slot within the epoch is the number of the node's branch.
type rig struct {
	t     *testing.T
	chain *duty.Chain

	mu       sync.Mutex
	branch   uint64
	hung     func(path string) bool // such requests are never answered, and such streams never speak again
	failing  bool
	skew     time.Duration
	requests []time.Duration // for duties, since genesis
	head     duty.Slot
	held     map[topic][]duty.Duty
	troubles int
}

func follow(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		chain := &duty.Chain{Genesis: time.Now(), SlotLength: testSlot, SlotsPerEpoch: 8, Deadline: testSlot / 2}
		r := &rig{t: t, chain: chain, held: map[topic][]duty.Duty{}, hung: func(string) bool { return false }}
		c := ok(New("http://node"))
		c.http.Transport = r
		c.SetValidators(testValidators)
		go c.Follow(t.Context(), chain, r.now, r)
		test(r)
	})
}

func (r *rig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// at waits until so many slots after genesis, and then runs f.
func (r *rig) at(slots float64, f func()) {
	time.Sleep(time.Until(r.chain.Genesis.Add(time.Duration(slots * float64(testSlot)))))
	synctest.Wait()
	r.locked(f)
}

// expect checks that the listener has the head, and the duties of the node's branch.
func (r *rig) expect(slots float64, epochs ...duty.Epoch) {
	r.at(slots, func() {
		if r.head != duty.Slot(slots-0.1) {
			r.t.Errorf("at %v the head is %d", slots, r.head)
		}
		for _, e := range epochs {
			for _, kind := range []duty.Kind{duty.KindAttestation, duty.KindProposal} {
				if held := r.held[topic{kind, e}]; len(held) != 1 || held[0].Slot != r.chain.FirstSlot(e)+duty.Slot(r.branch) {
					r.t.Errorf("at %v the %v duties of epoch %d are %v", slots, kind, e, held)
				}
			}
		}
	})
}

func (r *rig) now() (t time.Time) {
	r.locked(func() { t = time.Now().Add(r.skew) })
	return t
}

func (r *rig) Head(s duty.Slot) { r.locked(func() { r.head = s }) }

func (r *rig) Trouble(error) { r.locked(func() { r.troubles++ }) }

func (r *rig) Duties(k duty.Kind, e duty.Epoch, duties []duty.Duty) {
	r.locked(func() { r.held[topic{k, e}] = duties })
}

func (r *rig) dependentRoot(e uint64) duty.Root { return duty.Root{1, byte(e), byte(r.branch)} }

func (r *rig) latestBlock() uint64 {
	return uint64(max(time.Since(r.chain.Genesis)-testSlot/10, 0) / testSlot)
}

func (r *rig) RoundTrip(request *http.Request) (*http.Response, error) {
	var body io.ReadCloser
	var err error
	r.locked(func() { body, err = r.answer(request.Context(), request.URL.Path) })
	if body == nil && err == nil {
		<-request.Context().Done()
		err = request.Context().Err()
	}
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func (r *rig) answer(ctx context.Context, endpoint string) (io.ReadCloser, error) {
	var text string
	switch {
	case r.hung(endpoint):
		return nil, nil
	case path.Base(endpoint) == "events":
		reader, writer := io.Pipe()
		context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
		go r.announce(ctx, writer, r.latestBlock()+1)
		return reader, nil
	case path.Base(endpoint) == "syncing":
		text = fmt.Sprintf(`{"data":{"head_slot":"%d"}}`, r.latestBlock())
	case r.failing:
		return nil, errors.New("broken")
	default:
		r.requests = append(r.requests, time.Since(r.chain.Genesis))
		epoch := ok(strconv.ParseUint(path.Base(endpoint), 10, 64))
		root := r.dependentRoot(epoch)
		if strings.Contains(endpoint, "proposer") {
			root = r.dependentRoot(epoch + 1)
		}
		text = fmt.Sprintf(`{"dependent_root":"%v","data":[%s]}`, root, dutyJSON(1, 1, epoch*8+r.branch))
	}
	return io.NopCloser(strings.NewReader(text)), nil
}

func (r *rig) announce(ctx context.Context, stream io.Writer, slot uint64) {
	for ; ; slot++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(r.chain.Start(duty.Slot(slot)).Add(testSlot / 10))):
		}
		var event string
		r.locked(func() {
			if !r.hung("events") {
				event = fmt.Sprintf(`{"slot":"%d","previous_duty_dependent_root":"%v","current_duty_dependent_root":"%v"}`,
					slot, r.dependentRoot(slot/8), r.dependentRoot(slot/8+1))
			}
		})
		if event == "" {
			return
		}
		_, _ = fmt.Fprintf(stream, "event: head\ndata: %s\n\n", event)
	}
}

func TestCalmChainCostsTwoRequestsAnEpoch(t *testing.T) {
	follow(t, func(r *rig) {
		r.expect(0.2, 0)
		r.expect(31.9, 1, 2, 3, 4)
		r.locked(func() {
			if len(r.requests) != 10 || r.troubles != 0 {
				t.Errorf("%d troubles, and requests at %v", r.troubles, r.requests)
			}
			for _, at := range r.requests[2:] {
				if at%testSlot < r.chain.Deadline {
					t.Errorf("fetched ahead at %v, before the deadline", at)
				}
			}
		})
	})
}

func TestReorgRefetches(t *testing.T) {
	follow(t, func(r *rig) {
		r.at(2.9, func() { r.branch++ })
		r.expect(3.11, 0)
		r.expect(3.6, 0, 1)
		r.at(6.9, func() { r.branch++ })
		r.expect(7.11, 0, 1) // the next epoch is too near to wait
	})
}

func TestHungNodeIsCurrentWithinASlot(t *testing.T) {
	for back := 4.0; back < 6; back += 0.13 {
		follow(t, func(r *rig) {
			r.at(1.5, func() { r.branch, r.hung = 1, func(string) bool { return true } })
			r.at(back, func() { r.hung = func(string) bool { return false } })
			r.expect(back+0.9, 0)
		})
	}
}

func TestHungDutiesDoNotDelayHeads(t *testing.T) {
	follow(t, func(r *rig) {
		r.at(1.5, func() { r.branch, r.hung = 1, func(path string) bool { return strings.Contains(path, "duties") } })
		r.expect(2.11)
		r.expect(3.11)
		r.at(3.2, func() { r.hung = func(string) bool { return false } })
		r.expect(4.2, 0)
	})
}

func TestFailedFetchIsRetried(t *testing.T) {
	follow(t, func(r *rig) {
		r.at(1.5, func() { r.branch, r.failing = 1, true })
		r.at(2.3, func() {
			if r.failing = false; r.troubles == 0 {
				t.Error("the failure was not reported")
			}
		})
		r.expect(2.4, 0)
	})
}

func TestClockJumps(t *testing.T) {
	follow(t, func(r *rig) {
		r.at(1.5, func() { r.skew = 80 * testSlot })
		r.expect(2.6, 10, 11)
		r.at(2.7, func() { r.skew, r.held = 0, map[topic][]duty.Duty{} })
		r.expect(3.7, 0, 1)
		r.at(3.8, func() { r.skew, r.held = -2*testSlot, map[topic][]duty.Duty{} })
		r.expect(4.8, 0, 1)
	})
}
