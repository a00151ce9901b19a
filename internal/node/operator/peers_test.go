package operator

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestDKGAddsPeersAndDisplacesNone(t *testing.T) {
	record := func(id cluster.OperatorID, identity byte, address string, sequence int) manifest.OperatorRecord {
		return manifest.OperatorRecord{ID: id, Identity: manifest.Key{identity}, Address: address, Sequence: sequence}
	}
	o := new(operator)
	o.peerList.records = map[cluster.OperatorID]manifest.OperatorRecord{2: record(2, 2, "member", 0), 3: record(3, 3, "former", 0), 4: record(4, 4, "old", 0)}
	o.peerList.seats = map[cluster.OperatorID]int{2: 1}
	o.peerList.sessions = []*[]manifest.OperatorRecord{{record(2, 9, "impostor", 1), record(4, 4, "moved", 1), record(5, 5, "newcomer", 0)}}
	want := map[p2p.ID]string{2: "member", 3: "former", 4: "moved", 5: "newcomer"}
	for _, p := range o.peers() {
		if p.Address != want[p.ID] || p.Identity[0] != byte(p.ID) || p.Passive != (p.ID == 3) {
			t.Errorf("got %+v", p)
		}
		delete(want, p.ID)
	}
	if len(want) > 0 {
		t.Errorf("these are missing: %v", want)
	}
}
