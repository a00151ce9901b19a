package operator

import (
	"log/slog"
	"testing"

	"github.com/splitkey/splitkey/internal/base/logbuffer"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestAFormerMemberIsAPassivePeer(t *testing.T) {
	o := new(operator)
	o.peerList.records = map[cluster.OperatorID]manifest.OperatorRecord{
		2: {ID: 2, Identity: manifest.Key{2}, Address: "member"},
		3: {ID: 2, Identity: manifest.Key{3}, Address: "former"}, // of another pool, so its local id differs
	}
	o.peerList.seats = map[cluster.OperatorID]int{2: 1}
	want := map[p2p.ID]string{2: "member", 3: "former"}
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

func TestAPeerWithNoAddressCostsOnlyItsOwnLink(t *testing.T) {
	o := &operator{log: &logbuffer.Log{Logger: slog.New(slog.DiscardHandler)}}
	o.peerList.records = map[cluster.OperatorID]manifest.OperatorRecord{
		2: {ID: 2, Identity: manifest.Key{2}, Address: "member:1"},
		3: {ID: 3, Identity: manifest.Key{3}},
	}
	if peers := o.usablePeers(); len(peers) != 1 || peers[0].ID != 2 {
		t.Errorf("got %+v", peers)
	}
}
