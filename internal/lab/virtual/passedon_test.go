//go:build unported

package virtual_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/sharesync"
)

// passNothingOn loses the frames in which members pass a handover on, so that only a command can finish one.
func passNothingOn(n *virtual.Network) {
	for _, o := range n.Operators() {
		o.Seams = func(seams *operator.Seams) {
			open := seams.Links
			seams.Links = func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
				links, err := open(cfg, handler)
				return withoutPassedOn{links}, err
			}
		}
	}
}

type withoutPassedOn struct{ p2p.Links }

func (l withoutPassedOn) Send(to p2p.ID, frame []byte) {
	if frame[0] == keymanager.Tag {
		if msg, err := sharesync.MessageFormat.Decode(frame[1:]); err == nil && len(msg.PassedOn) > 0 {
			return
		}
	}
	l.Links.Send(to, frame)
}

// The pool replaces a dead member, and is gone once it has asked one other. Every duty then needs the three that are
// left, and after the death of one of those, the newcomer.
func TestDutiesGoOnIfThePoolDiesAfterOneHandover(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario:  "{operators: 5, slots_per_epoch: 8, slots: 32}",
		Committee: firstFour,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Operator(4).Kill()
		n.RunTo(2)
		onlyToOne := func(id cluster.OperatorID) error {
			if id != 1 {
				return errors.New("the pool's machine is gone")
			}
			return nil
		}
		staysGone := virtual.Before(keyapi.Show.Name, hangUp, replaceFour(5))
		if try(n, n.Pool, virtual.Before(keyapi.Handover.Name, onlyToOne, staysGone)) {
			n.T.Fatal("the command was to fail")
		}
		n.ExpectAllLanded(8, 16)
		n.Operator(1).Kill()
		n.ExpectAllLanded(17, 32)
	})
}
