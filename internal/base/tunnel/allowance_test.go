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
