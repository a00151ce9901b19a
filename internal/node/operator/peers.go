package operator

import (
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// dkgFrames is how many more small frames a second a peer may send during a DKG or a resharing.
const dkgFrames = 64

// peerList is whom we link to: the peers in the share database, and the members of each DKG or resharing under way.
type peerList struct {
	mu       sync.Mutex // held until the links have the list
	records  map[cluster.OperatorID]manifest.OperatorRecord
	seats    map[cluster.OperatorID]int   // shared with us
	sessions []*[]manifest.OperatorRecord // the members of each DKG or resharing under way
}

// load takes the peers from a state of the share database. The caller holds l.mu.
func (l *peerList) load(contents *sharedb.Contents) {
	l.records, l.seats = contents.Peers, contents.SharedSeats()
}

// peers returns the list in the form that the links take. A peer that is no longer in any of our committees is passive.
func (o *operator) peers() []p2p.Peer {
	l := &o.peerList
	records, inDKG := map[cluster.OperatorID]manifest.OperatorRecord{}, map[cluster.OperatorID]bool{}
	maps.Copy(records, l.records)
	for _, dkg := range slices.Backward(l.sessions) { // one that is ending must not shadow a new one
		for _, record := range *dkg {
			known, listed := records[record.ID]
			inDKG[record.ID] = true
			if !listed || known.Identity == record.Identity && known.Sequence < record.Sequence {
				records[record.ID] = record
			}
		}
	}
	peers := make([]p2p.Peer, 0, len(records))
	for id, record := range records {
		budget := o.budget(l.seats[id])
		if inDKG[id] {
			budget.FramesPerSecond += dkgFrames
			budget.BytesPerSecond += dkgFrames * wire.SmallFrame
		}
		peers = append(peers, p2p.Peer{
			ID: p2p.ID(id), Address: record.Address, Identity: record.Identity[:], Budget: budget, Passive: l.seats[id] == 0 && !inDKG[id],
		})
	}
	return peers
}

// relink tells the links of a change. The caller holds peerList.mu.
func (o *operator) relink() {
	if err := o.links.SetPeers(o.peers()); err != nil {
		o.log.Error("the links keep their former peers", "error", err)
	}
}
