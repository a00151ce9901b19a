package tunnel

import (
	"slices"
	"testing"
)

func TestAFloodOfSegmentsGetsFewAcknowledgementsAndShutsNoOtherRelay(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		caller, callee := w.open()
		w.corrupt(lies["drops all"], 0)
		c := caller.(*Conn)
		segment := c.ours.pack(kindSegment, c.id, 0, []byte{1})
		before := w.carried[0]
		for range 10 * segmentBurst {
			w.ends[1].Receive(Key{0}, w.ends[0].self, slices.Clone(segment))
		}
		const size = headerSize + 2*numberSize + tagSize
		if sent := (w.carried[0] - before) / size; sent > segmentBurst {
			w.Errorf("it sent %d acknowledgements", sent)
		}
		w.carry(caller, callee, 200)
	})
}

// An acceptance beyond the allowance is dropped before its signature is checked, so even the true one has no effect.
func TestForgedAcceptancesUseUpOnlyTheirRelaysAllowance(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		caller, callee := w.ends[0], w.ends[1]
		d := newDial(caller, callee.self.Key)
		caller.dials[d.name] = d
		acceptance, _ := callee.greet(kindAcceptance, name{other: caller.self.Key, id: d.name.id}, d.opening)
		forged := slices.Clone(acceptance)
		forged[headerSize]++
		for range 100 {
			caller.Receive(Key{0}, callee.self, forged)
		}
		if caller.Receive(Key{0}, callee.self, acceptance); d.conn != nil {
			w.Error("it still checks what the forger brings")
		}
		if caller.Receive(Key{1}, callee.self, acceptance); d.conn == nil {
			w.Error("it does not take the acceptance from another forwarder")
		}
	})
}
