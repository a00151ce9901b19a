package operator

import (
	"context"
	"slices"
	"time"
	"weak"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// manyDials wait only after a start, or a wide partition.
const manyDials = 32

// relapses keeps an operator whose fitness comes and goes, as under an overload, from telling all its peers each time.
// Bad news never waits.
type relapses struct {
	isSound bool
	notTill time.Time // do we call ourselves sound again
}

// restForPeer is how long two recoveries lie apart at least, for each peer.
const restForPeer = 100 * time.Millisecond

// admit returns whether we call ourselves sound.
func (r *relapses) admit(isSound bool, peers int, now time.Time) bool {
	switch {
	case !isSound:
		r.isSound = false
	case !r.isSound && !now.Before(r.notTill):
		r.isSound, r.notTill = true, now.Add(time.Duration(peers)*restForPeer)
	}
	return r.isSound
}

// keepPeersTold keeps the peers told of whether they can count on us, and asks those that we have missed.
// While all is well it looks once in each slot, and soon after any sign of a change.
func (o *operator) keepPeersTold(ctx context.Context) {
	var absences map[cluster.OperatorID]int
	var relapses relapses
	var told weak.Pointer[sharedb.Contents]
	for pause := o.config.pace(); wait.Sleep(ctx, pause); {
		if contents := o.shareDB.Contents(); told.Value() != contents {
			told = weak.Make(contents)
			o.profiles.SetPools(contents.SharedPools())
		}
		observed := o.observeFitness()
		if observed.RunsTwice() {
			o.stamps.NoteTwin() // the twin writes plans that our disk lacks
		}
		fitness := observed.Fitness()
		_, untried := o.links.WaitingDials()
		if !relapses.admit(fitness.Sound && untried <= manyDials, observed.Links.Peers, time.Now()) {
			// The peers then count on us for nothing, and need not hear of each link that comes up.
			fitness.Sound, fitness.Unlinked = false, nil
		}
		fitness.NoForkFrom = o.node.NoForkFrom()
		o.profiles.SetFitness(fitness)
		before := absences
		absences = o.driver.Outcomes().Absentees()
		asking := o.askMissedPeers(before, absences)
		switch troubled := asking || !fitness.Sound; {
		case troubled && pause == 0:
			// Whole paces from a deadline would have every operator look, and ask, just as each slot begins.
			pause = o.config.pace() * 5 / 4
		case troubled:
			pause = o.config.pace()
		case wait.ForSignalWithin(ctx, o.fitnessInDoubt, o.untilDue(0)):
			// Much passes in a moment, as when an epoch's lists are fetched. That is worth no frame to every peer.
			pause = o.config.pace() * 5 / 8
		default:
			pause = 0
		}
	}
}

// doubtFitness has keepPeersTold look soon. It never waits.
func (o *operator) doubtFitness() { wait.Signal(o.fitnessInDoubt) }

// askMissedPeers asks each peer that has a link, and was absent in its last attestation with us, whether it hears us.
// If its frames go nowhere, that is how it finds out. One that answers is asked again only after a further absence.
// The result says whether anybody may have to be asked again.
func (o *operator) askMissedPeers(before, absences map[cluster.OperatorID]int) (asking bool) {
	isLinked := func(peer cluster.OperatorID) bool { return o.links.VersionOf(p2p.ID(peer)) > 0 }
	var missed []cluster.OperatorID
	for peer, count := range absences {
		if !isLinked(peer) {
			delete(absences, peer) // so that it is asked once it has a link
		} else if count != before[peer] || o.profiles.Awaits(peer) {
			missed = append(missed, peer)
		}
	}
	o.profiles.Ask(missed)
	o.profiles.Recheck(isLinked)
	return len(missed) > 0 || slices.ContainsFunc(o.profiles.UnheardBy(), isLinked)
}
