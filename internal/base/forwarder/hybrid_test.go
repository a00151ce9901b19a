package forwarder

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/p2p"
)

// A tunnel's own keys only tag its packets. What it carries is as secret as the TLS between its two ends.
func TestWhatATunnelCarriesIsUnderMLKEM(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.startForwarders(0, 1, 2, 3)
		callee := w.key(3)
		through := must(w.start(5, true).Dial(w.Context(), callee[:]))
		conn := must(p2p.Caller{Key: w.keys[w.key(5)]}.Introduce(w.Context(), through, callee[:]))
		if !p2p.IsHybrid(conn) {
			w.Errorf("the key exchange is %v", conn.ConnectionState().CurveID)
		}
	})
}
