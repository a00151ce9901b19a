package keymanager

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// watch knows for how long we have found each peer dead, or a cheat.
//
// The watch looks once in each slot, and counts its looks. It measures with no clock, and saves nothing. So a clock that steps
// and a process that stands still add no time, and a restart begins at zero.
type watch struct {
	env keyenv.Env

	mu    sync.Mutex
	pools map[manifest.Digest]*poolWatch
}

// poolWatch is the watch over one pool's members, by their local ids. Each pool is counted apart, so that no pool's
// operators can hide another pool's outage.
type poolWatch struct {
	unlinkedFor map[cluster.OperatorID]time.Duration
	caughtFor   map[cluster.OperatorID]time.Duration
	outage      bool

	lies       map[cluster.OperatorID]uint32 // as the host counts them
	resharings uint64                        // see peersOf
	doubtLooks int                           // for so many more looks, a new lie proves nothing
}

// looksInDoubt is for how many looks before and after a resharing a lie proves nothing. A partial does not name its
// sharing. So honest members that take up new shares a moment apart find each other's partials bad.
const looksInDoubt = 3

// peerGroup is what the watch needs of our shares in one pool.
type peerGroup struct {
	members    []cluster.OperatorID // the other members of the newest generations that we hold, by local id
	resharings uint64               // changes whenever we learn of a resharing
}

// run works until ctx ends.
func (w *watch) run(ctx context.Context) {
	var contents *sharedb.Contents
	var peers map[manifest.Digest]peerGroup
	for ctx.Err() == nil {
		period, pause := time.Second, time.Second
		if chain := w.env.Host.Chain(); chain != nil {
			// The wall clock only chooses a moment at which the operator is awake. It can take little off a pause.
			least := chain.SlotLength * 7 / 8
			period, pause = chain.SlotLength, least+chain.UntilDue(w.env.Host.Now().Add(least), 1)
		}
		wait.Sleep(ctx, pause)
		if latest := w.env.ShareDB.Contents(); latest != contents {
			contents = latest
			peers = peersOf(contents)
		}
		if ctx.Err() == nil {
			w.look(peers, period)
		}
	}
}

// peersOf returns our peers in each pool in which we hold a share of a newest generation.
func peersOf(c *sharedb.Contents) map[manifest.Digest]peerGroup {
	ids := c.LocalIDs()
	members := map[manifest.Digest][]cluster.OperatorID{}
	resharings := map[manifest.Digest]uint64{}
	for _, validator := range c.Validators.Scan {
		newest := validator.Newest()
		if newest.Generation > 0 {
			resharings[newest.Pool] += uint64(newest.Generation)<<32 + uint64(newest.Rank)
		}
		for _, member := range newest.Members {
			if newest.Share != nil && member.Identity != c.Record.Identity {
				members[newest.Pool] = append(members[newest.Pool], ids[member.Identity])
			}
		}
	}
	peers := map[manifest.Digest]peerGroup{}
	for pool, all := range members {
		slices.Sort(all)
		peers[pool] = peerGroup{slices.Clone(slices.Compact(all)), resharings[pool]}
	}
	return peers
}

// look adds one period to the time of each member that was dead, or a cheat, at the last look too.
func (w *watch) look(peers map[manifest.Digest]peerGroup, period time.Duration) {
	var unlinked []cluster.OperatorID
	if len(peers) > 0 {
		unlinked = w.env.Host.Unlinked()
	}
	pools := map[manifest.Digest]*poolWatch{}
	for pool, ours := range peers {
		pools[pool] = w.lookAt(pool, ours.members, unlinked)
		pools[pool].resharings = ours.resharings
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for pool, now := range pools {
		if before := w.pools[pool]; before != nil {
			now.continueFrom(before, peers[pool].members, period)
		}
	}
	w.pools = pools
}

// lookAt returns a watch that begins now.
func (w *watch) lookAt(pool manifest.Digest, members, unlinked []cluster.OperatorID) *poolWatch {
	now := &poolWatch{
		unlinkedFor: map[cluster.OperatorID]time.Duration{},
		caughtFor:   map[cluster.OperatorID]time.Duration{},
		lies:        map[cluster.OperatorID]uint32{},
	}
	lies := w.env.Host.Lies(pool)
	for _, id := range members {
		if slices.Contains(unlinked, id) {
			now.unlinkedFor[id] = 0
		}
		if lies[id] > 0 {
			now.caughtFor[id] = 0
			now.lies[id] = lies[id]
		}
	}
	// In an outage, the fault may be our own. Afterwards each member has the whole time again to come back.
	now.outage = poolstate.IsOutage(len(now.unlinkedFor), len(members)+1)
	if now.outage {
		clear(now.unlinkedFor)
	}
	return now
}

func (w *poolWatch) continueFrom(before *poolWatch, members []cluster.OperatorID, period time.Duration) {
	w.doubtLooks = max(0, before.doubtLooks-1)
	if w.resharings != before.resharings {
		w.doubtLooks = looksInDoubt
	}
	for _, id := range members {
		_, isUnlinked := w.unlinkedFor[id]
		unlinkedFor, wasUnlinked := before.unlinkedFor[id]
		if isUnlinked && wasUnlinked {
			w.unlinkedFor[id] = unlinkedFor + period
		}
		caughtFor, wasCaught := before.caughtFor[id]
		switch {
		case w.doubtLooks > 0 && caughtFor < looksInDoubt*period:
			delete(w.caughtFor, id)
		case wasCaught:
			// A proof stands for as long as the cheat is a peer, although the host forgets it after some hours.
			w.caughtFor[id] = caughtFor + period
		case w.lies[id] <= before.lies[id]:
			delete(w.caughtFor, id) // the host still counts a lie that proved nothing
		}
	}
}

// linked notes that a peer is alive. Its link may come and go between two looks.
func (w *watch) linked(peer cluster.OperatorID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, pool := range w.pools {
		delete(pool.unlinkedFor, peer)
	}
}

// suspicion is what the watch holds against one member.
type suspicion struct {
	lasted time.Duration
	cheat  bool
}

// suspects returns a pool's suspects, by local id. In an outage there are none.
func (w *watch) suspects(pool manifest.Digest) (suspects map[cluster.OperatorID]suspicion, outage bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	watched := w.pools[pool]
	if watched == nil || watched.outage {
		return nil, watched != nil
	}
	suspects = map[cluster.OperatorID]suspicion{}
	for id, lasted := range watched.unlinkedFor {
		suspects[id] = suspicion{lasted: lasted}
	}
	for id, lasted := range watched.caughtFor {
		suspects[id] = suspicion{lasted: max(lasted, suspects[id].lasted), cheat: true}
	}
	return suspects, false
}
