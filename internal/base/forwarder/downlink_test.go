package forwarder

import (
	"bytes"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
)

// One operator of the pool writes to a hidden one through six forwarders, at a pace that each of them allows.
func TestAnOperatorCannotFillAHiddenOperatorsDownlink(t *testing.T) {
	const seconds, homeDownlink = 5, 50 // Mbit/s
	inWorld(t, 8, func(w *world) {
		forwarders := w.startForwarders(0, 1, 2, 3, 4, 5)
		w.start(6, true)
		time.Sleep(time.Second)
		message := encodeMessage(kindPacket, encodeParty(tunnel.Party{Key: w.key(6)}), make([]byte, tunnel.MaxPacket))
		burst := bytes.Repeat(message, 3<<19/tunnel.MaxPacket)
		for range seconds {
			for i := range forwarders {
				must(w.rawLine(7, i).Write(burst))
			}
			time.Sleep(time.Second)
		}
		forwarded := 0
		for _, forwarder := range forwarders {
			forwarded += int(forwarder.Status().Forwarded)
		}
		if mbits := forwarded * 8 / seconds / 1e6; mbits > homeDownlink {
			w.Errorf("the forwarders passed on %d Mbit/s from one operator", mbits)
		}
	})
}
