package operator

import (
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/forwarder"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/absences"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

const reservationFile = RunDir + "/reservation"

func (o *operator) openAbsences() {
	o.absences = absences.NewBook(absences.Config{
		Guests:    o.forwarders,
		Monotonic: o.seams.Monotonic,
		Fellows:   o.fellows,
		Knows:     func(peer cluster.OperatorID) bool { return o.openedLinks().Knows(p2p.ID(peer), absences.Tag) },
		Send:      o.Send,
		Needs: func(peer cluster.OperatorID, others absences.Words) bool {
			return monitor.NeededCarriers(o.openedLinks().Carriers(), others)[peer]
		},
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

func (o *operator) comingCommittees() map[tbls.PublicKey][][]cluster.OperatorID {
	return o.shareDB.Contents().Coming(func(id sharedb.ValidatorID) bool {
		log := o.logs.Head(id.Pool)
		if log == nil {
			return false
		}
		v := log.Validator(id.Number)
		return v != nil && v.GivenUp
	})
}

// hasLeftPools reports whether each of our pools that lists an operator has retired it, and has moved all of its seats.
// A move counts as done a Lead after its first epoch is final.
func (o *operator) hasLeftPools(key forwarder.Key) (hasLeft bool) {
	for pool, directory := range o.logs.Directories() {
		listed, isListed := directory.Operators[key]
		if !isListed {
			continue
		}
		log := o.logs.Head(pool)
		if !listed.Retired || log == nil {
			return false
		}
		reach, _ := o.logs.Reach(pool)
		for v := range log.Like(func(v *poolstate.Validator) bool { return !v.Freed && !v.GivenUp }) {
			signing := max(v.NextGeneration(), 1) - 1
			for signing > 0 && reach < v.Generation(signing).FirstEpoch+poolstate.Lead {
				signing--
			}
			if slices.Contains(slices.Concat(v.CommitteesFrom(signing)...), listed.ID) {
				return false
			}
		}
		hasLeft = true
	}
	return hasLeft
}
