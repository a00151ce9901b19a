package operator

import (
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/node/absences"
)

const reservationFile = RunDir + "/reservation"

func (o *operator) openAbsences() {
	o.absences = absences.NewBook(absences.Config{
		Guests:      o.forwarders,
		Monotonic:   o.seams.Monotonic,
		Fellows:     o.fellows,
		Knows:       func(peer cluster.OperatorID) bool { return o.openedLinks().Knows(p2p.ID(peer), absences.Tag) },
		Send:        o.Send,
		TellUnaware: o.profiles.Tell,
	})
	o.profiles.Leaving = o.absences.Leaving
	if err := o.absences.KeepIn(filepath.Join(o.dir, reservationFile), o.seams.Now); err != nil {
		o.log.Warn("an absence that the last worker has reserved is not reserved now: ask `status --can-stop` again", "error", err)
	}
}

// beginStop begins an ordinary stop, which is the absence that a person may have reserved.
func (o *operator) beginStop() {
	if err := o.absences.Redeem(); err != nil {
		o.log.Warn("our absence may still be reserved after the next start: run `status --cancel-stop` then", "error", err)
	}
	o.platform.Post(func() { o.driver.Stop(o.platform.stop) })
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
