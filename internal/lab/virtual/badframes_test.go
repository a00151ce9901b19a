package virtual_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestBadFramesAreCountedAndTheirSenderIsNamed(t *testing.T) {
	t.Parallel()
	var hostile p2p.Links
	keepLinks := func(seams *operator.Seams) {
		open := seams.Links
		seams.Links = func(config p2p.Config, handler p2p.Handler) (links p2p.Links, err error) {
			hostile, err = open(config, handler)
			return hostile, err
		}
	}
	options := virtual.Options{
		Scenario: "slots: 8",
		Before:   func(n *virtual.Network) { n.Operator(2).Seams = keepLinks },
	}
	stray := &wire.Consensus{Instance: wire.Instance{Kind: duty.KindAttestation}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		for range 20 {
			hostile.Send(1, []byte{0x7f})
			hostile.Send(1, wire.Encode(time.Now(), stray))
			hostile.Send(1, []byte{keymanager.Tag, 0x83})
			hostile.Send(1, bytes.Repeat([]byte{1}, wire.SmallFrame+1))
			n.RunFor(time.Second)
		}
		n.ExpectAllLanded(0, 8)

		victim := n.Operator(1)
		for _, reason := range []string{"malformed frame", "do not share", "key manager message is damaged", "too long"} {
			var lines []string
			for line := range strings.Lines(victim.Log()) {
				if strings.Contains(line, "from operator-2") && strings.Contains(line, reason) {
					lines = append(lines, line)
				}
			}
			if len(lines) != 5 { // at frames 1, 2, 4, 8 and 16
				n.T.Errorf("the log names operator 2 for %q in %d lines: %q", reason, len(lines), lines)
			}
		}
		metrics := victim.Metrics()
		for _, want := range []string{`"malformed"} 40`, `"key_manager_malformed"} 20`, `"oversize"} 20`} {
			if !strings.Contains(metrics, "splitkey_frames_dropped_total{why="+want+"\n") {
				n.T.Errorf("the metrics lack %s", want)
			}
		}
	})
}
