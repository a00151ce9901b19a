package beacon

import (
	"strings"
	"testing"
)

func onlyEvents(path string) bool { return strings.HasSuffix(path, "events") }

func TestQuietStreamOutlastsEmptySlots(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.empty = map[uint64]bool{2: true, 4: true, 5: true, 6: true}
		r.follow()
		r.expect(3.11, 0)
		r.expect(7.11, 0)
		r.at(7.9, func() {
			if r.calls["events"] != 1 || r.troubles != 0 || len(r.requests) != 4 {
				t.Errorf("%d streams, %d troubles, and requests for duties at %v", r.calls["events"], r.troubles, r.requests)
			}
		})
	})
}

func TestStreamThatMissesABlockIsReplaced(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.empty = map[uint64]bool{2: true, 3: true}
		r.follow()
		r.at(1.5, func() { r.hung = onlyEvents })
		r.at(4.2, func() { r.hung = nothing })
		r.expect(5, 0)
		r.expect(5.11, 0)
	})
}

func TestNodeThatHangsInAnEmptySlotIsFoundOut(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.empty = map[uint64]bool{2: true, 3: true, 4: true, 5: true}
		r.follow()
		r.at(3.5, func() { r.hung = everything })
		r.at(5.1, func() {})
		if health := r.client.Health()[0]; health.Problem == "" {
			t.Errorf("got %+v", health)
		}
	})
}

// Lodestar holds a stream's headers back until it has an event.
func TestStreamMayOpenWithItsFirstEvent(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.lateHeaders, r.empty = true, map[uint64]bool{1: true, 2: true}
		r.follow()
		r.at(2.9, func() {
			if r.calls["prepare_beacon_proposer"] < 2 {
				t.Error("the node was not told again what a restart makes it forget")
			}
		})
		r.expect(3.11, 0)
		r.at(4, func() {
			if r.calls["events"] != 1 || r.troubles != 0 {
				t.Errorf("%d streams and %d troubles", r.calls["events"], r.troubles)
			}
		})
	})
}
