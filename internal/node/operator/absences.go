package operator

import (
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/node/absences"
)

func (o *operator) openAbsences() {
	o.absences = absences.NewBook(absences.Config{
		Monotonic:   o.seams.Monotonic,
		Fellows:     o.fellows,
		Knows:       func(peer cluster.OperatorID) bool { return o.openedLinks().Knows(p2p.ID(peer), absences.Tag) },
		Send:        o.Send,
		TellUnaware: o.profiles.Tell,
	})
	o.profiles.Leaving = o.absences.Leaving
}

// Absences implements monitor.Operator.
func (o *operator) Absences() *absences.Book { return o.absences }

// fellows is absences.Config.Fellows.
func (o *operator) fellows() map[cluster.OperatorID]bool {
	o.peerList.mu.Lock()
	defer o.peerList.mu.Unlock()
	linked := map[cluster.OperatorID]bool{}
	for peer, seats := range o.peerList.seats {
		if seats > 0 && peer != o.record.ID {
			linked[peer] = o.links.VersionOf(p2p.ID(peer)) > 0
		}
	}
	return linked
}

func (o *operator) takeProfile(from cluster.OperatorID, frame []byte) {
	if recovered := o.profiles.Frame(from, frame); recovered {
		o.driver.Outcomes().Returned(from)
	}
	o.absences.HeardProfile(from)
}
