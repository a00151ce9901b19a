package virtual_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// Package p2p tests what the links do with the answer.
func TestAnOperatorTellsItsLinksWhichFramesAreOverdue(t *testing.T) {
	t.Parallel()
	var overdue func([]byte) bool
	keepAnswer := func(seams *operator.Seams) {
		open := seams.Links
		seams.Links = func(config p2p.Config, handler p2p.Handler) (p2p.Links, error) {
			overdue = config.Overdue
			return open(config, handler)
		}
	}
	options := virtual.Options{Scenario: "slots: 4", Before: func(n *virtual.Network) { n.Operator(1).Seams = keepAnswer }}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1.5) // a proposal was due at a third of the slot, and attestations are due at two thirds
		for message, want := range map[duty.Message]bool{duty.Header{}: true, duty.Attestation{}: false} {
			kind := message.Kind()
			frame := wire.Encode(time.Now(), &wire.Partials{Instance: wire.Instance{Kind: kind, Slot: n.Slot(1)}, Message: message})
			if overdue == nil || overdue(frame) != want {
				n.T.Errorf("partials of a %v: want overdue to be %v", kind, want)
			}
		}
		n.RunTo(4)
	})
}
