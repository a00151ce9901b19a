package latenode

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

type id = cluster.OperatorID

const (
	ms         = time.Millisecond
	trip       = 5 * ms
	importTime = 100 * ms
	slotLength = 12 * time.Second
)

func TestSampleBlockForALateNode(t *testing.T) { samples.CheckFilled(t, Format) }

func rootOf(slot duty.Slot) duty.Root { return duty.Root{1, byte(slot), byte(slot >> 8)} }

func blockOf(slot duty.Slot) []byte {
	return bytes.Repeat([]byte{byte(slot), 1, 2, 3, 4, 5, 6}, 20_000) // three pieces
}

// member is an operator with its node.
type member struct {
	*Courier
	lag        time.Duration // of the node's head
	importSlow bool          // so that a handed block does not help
	lie        func(to id, question *message)

	toFalseBlock error // the node's answer, unless that is a refusal
	failsIn      duty.Slot

	mu                  sync.Mutex
	head                duty.Slot
	headAt              time.Time
	asked, read, handed int
}

func (m *member) count(n *int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	*n++
}

func (m *member) imports(slot duty.Slot) {
	m.mu.Lock()
	isNew := m.head < slot
	if isNew {
		m.head, m.headAt = slot, time.Now()
	}
	m.mu.Unlock()
	if isNew {
		m.Head(slot, rootOf(slot))
	}
}

func (m *member) BlockToHandOn(_ context.Context, slot duty.Slot, _ duty.Root, _ int64) ([]byte, error) {
	m.count(&m.read)
	return blockOf(slot), nil
}

func (m *member) HandBlock(_ context.Context, slot duty.Slot, parent duty.Root, signed []byte) error {
	m.count(&m.handed)
	if !bytes.Equal(signed, blockOf(slot)) || parent != rootOf(slot-1) {
		return cmp.Or(m.toFalseBlock, beacon.ErrBadBlock)
	}
	if m.failsIn == slot {
		return errors.New("status 500")
	}
	if !m.importSlow {
		time.Sleep(importTime)
		m.imports(slot)
	}
	return nil
}

// fellows has member 0, whose node is late, and others whose nodes have each block 1 ms after one another.
type fellows []*member

func newFellows(t *testing.T, size int, lag time.Duration) (all fellows) {
	for self := range id(size) {
		m := &member{lag: time.Duration(self) * ms}
		m.Courier = New(t.Context(), Config{
			Node: m, Knows: func(id) bool { return true }, Log: slog.New(slog.DiscardHandler),
			Send: func(to id, frame []byte) { time.AfterFunc(trip, func() { all.deliver(self, to, frame) }) },
		})
		m.imports(1)
		all = append(all, m)
	}
	all[0].lag = lag
	return all
}

func (all fellows) deliver(from, to id, frame []byte) {
	if m, _ := Format.Decode(frame[1:]); m.Pieces == 0 {
		if all[from].count(&all[from].asked); all[to].lie != nil {
			all[to].lie(from, m)
			return
		}
	}
	all[to].Frame(from, frame)
}

// play returns how long after each slot's block member 0's node had it.
func (all fellows) play(from, until duty.Slot) (waits []time.Duration) {
	for slot := from; slot < until; slot++ {
		began := time.Now()
		for i, m := range all {
			time.AfterFunc(m.lag, func() { m.imports(slot) })
			if i > 0 {
				time.AfterFunc(m.lag+trip, func() { all[0].Sighted(id(i), slot) })
			}
		}
		time.Sleep(slotLength)
		synctest.Wait()
		waits = append(waits, all[0].headAt.Sub(began))
	}
	return waits
}

func TestALateNodeHasTheBlockThreeTripsAndAnImportAfterTheFirstFellow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newFellows(t, 4, 2*time.Second)
		if waits := all.play(2, 12); slices.Max(waits) != ms+3*trip+importTime || all[0].asked != 10 {
			t.Errorf("the node had the blocks after %v, for %d questions", waits, all[0].asked)
		}
	})
}

func TestWhatDoesNotHelpIsSeldomTried(t *testing.T) {
	for name, c := range map[string]struct {
		lag        time.Duration
		importSlow bool
	}{"a node that imports slowly": {300 * ms, true}, "one that gossip reaches first": {10 * ms, false}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				all := newFellows(t, 4, c.lag)
				all[0].importSlow = c.importSlow
				if all.play(2, 66); all[0].asked > 8 || all[0].handed > 8 {
					t.Errorf("64 slots had %d questions, and %d blocks for the node", all[0].asked, all[0].handed)
				}
				all[0].lag, all[0].importSlow = 2*time.Second, false
				if waits := all.play(66, 68); waits[0] > time.Second || waits[1] > 120*ms {
					t.Errorf("once its gossip is late, the node has the blocks after %v", waits)
				}
			})
		})
	}
}

func TestABusyFellowIsTheOnlyOneToSendItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newFellows(t, 7, 2*time.Second)
		for _, m := range all[1:] {
			m.lie = func(to id, question *message) {
				time.AfterFunc(120*ms, func() { m.Frame(to, question.frame()) })
			}
		}
		if waits := all.play(2, 12); all[0].asked != 10 || slices.Max(waits) > 250*ms {
			t.Errorf("the node had the blocks after %v, for %d questions", waits, all[0].asked)
		}
	})
}

// All is slow on a starved machine, so its head seems late and every fellow silent.
func TestAStarvedOperatorDoesNotAskOneFellowAfterAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newFellows(t, 14, 0)
		for i, m := range all[1:] {
			m.lie = func(id, *message) {}
			all[0].Sighted(id(i+1), 2)
		}
		for range 4 {
			all[0].Courier.mu.Lock()
			all[0].errand.timer.Stop() // as if it rang 200 ms late
			all[0].Courier.mu.Unlock()
			time.Sleep(firstTurn + 200*ms)
			all[0].Sighted(id(20+len(all[0].errand.sources)), 2)
		}
		all[0].imports(2)
		all[0].Sighted(1, 3)
		if time.Sleep(trip * 2); all[0].asked > 2 {
			t.Errorf("it has asked %d times", all[0].asked)
		}
	})
}

func TestLiarsNeitherLoadOurNodeNorKeepTheBlockFromIt(t *testing.T) {
	for name, lie := range map[string]func(slot duty.Slot) []message{
		"silence": func(duty.Slot) []message { return nil },
		"a false block, again and again": func(slot duty.Slot) []message {
			return slices.Repeat([]message{{Slot: slot, Pieces: 1, Piece: []byte{1}}}, 100)
		},
		"a part of a block": func(slot duty.Slot) []message { return []message{{Slot: slot, Pieces: 2, Piece: []byte{1}}} },
		"pieces out of bounds": func(slot duty.Slot) []message {
			return []message{{Slot: slot, Pieces: 1 << 31, Piece: []byte{1}}, {Slot: slot, Pieces: 1, Place: 1 << 31, Piece: []byte{1}}}
		},
		"another slot's block": func(slot duty.Slot) []message { return []message{{Slot: slot + 1, Pieces: 1, Piece: []byte{1}}} },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				all := newFellows(t, 7, 2*time.Second)
				for _, liar := range []id{1, 2} {
					all[liar].lie = func(to id, question *message) {
						for _, m := range lie(question.Slot) {
							all[to].Frame(liar, m.frame())
						}
					}
				}
				const slots = 100
				waits := all.play(2, 2+slots)
				const soonest = 3*ms + 3*trip + importTime // from the first honest fellow
				if waits[0] > firstTurn+turn+soonest || slices.Max(waits[1:]) > soonest || all[0].handed > slots+2 {
					t.Errorf("the node got %d blocks in %d slots, and had the true ones after %v", all[0].handed, slots, waits)
				}
			})
		})
	}
}

func TestANodesOwnFailureBarsNoFellow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newFellows(t, 4, 2*time.Second)
		all[0].failsIn = 4
		if waits := all.play(2, 12); slices.Max(waits[3:]) > shortPatience+ms+3*trip+importTime {
			t.Errorf("the node had the blocks after %v", waits)
		}
	})
}

func TestAFalseBlockThatTheNodeDoesNotRefuseBarsItsSender(t *testing.T) {
	for _, answer := range []error{beacon.ErrIgnoredBlock, errors.New("status 500")} {
		synctest.Test(t, func(t *testing.T) {
			all := newFellows(t, 4, 2*time.Second)
			all[0].toFalseBlock = answer
			all[1].lie = func(to id, question *message) {
				all[to].Frame(1, message{Slot: question.Slot, Pieces: 1, Piece: []byte{1}}.frame())
			}
			if waits := all.play(2, 12); slices.Max(waits) > 2*importTime || all[0].handed != 11 {
				t.Errorf("with %q the node got %d blocks in 10 slots, and had the true ones after %v", answer, all[0].handed, waits)
			}
		})
	}
}

func TestManyLiarsThatSightAtOnceKeepNoFellowFromBeingAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newFellows(t, 14, 2*time.Second)
		all[1].lag = time.Second
		for _, liar := range all[2:] {
			liar.lag, liar.lie = 0, func(id, *message) {}
		}
		if waits := all.play(2, 12); slices.Max(waits) != time.Second+3*trip+importTime {
			t.Errorf("the node had the blocks after %v", waits)
		}
	})
}

func TestABlockThatWasNotAskedForIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newFellows(t, 4, 0)
		all[0].Sighted(1, 2)
		all[0].Sighted(2, 2) // whose turn has not come
		for _, from := range []id{2, 3} {
			all[0].Frame(from, message{Slot: 2, Pieces: 1, Piece: []byte{1}}.frame())
		}
		if time.Sleep(slotLength); all[0].handed > 0 {
			t.Error("the node got it")
		}
	})
}

func TestAFloodOfQuestionsCostsOneRequestAndABoundedUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, sent := newFellows(t, 1, 0)[0], 0
		m.Send = func(_ id, frame []byte) { sent += len(frame) }
		for i := range 10_000 {
			m.Frame(id(i%600), message{Slot: duty.Slot(i % 7)}.frame())
		}
		if synctest.Wait(); m.read != 1 || sent < mostServed || sent > mostServed+2*len(blockOf(1)) {
			t.Errorf("the node was asked %d times, and we sent %d bytes", m.read, sent)
		}
	})
}
