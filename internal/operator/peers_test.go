package operator

import (
	"testing"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/mesh"
)

func TestCeremonyAddsPeersAndDisplacesNone(t *testing.T) {
	card := func(id cluster.OperatorID, identity byte, address string, edition int) deed.Card {
		return deed.Card{ID: id, Identity: deed.Key{identity}, Address: address, Edition: edition}
	}
	o := new(operator)
	o.peerList.cards = map[cluster.OperatorID]deed.Card{2: card(2, 2, "member", 0), 3: card(3, 3, "former", 0), 4: card(4, 4, "old", 0)}
	o.peerList.seats = map[cluster.OperatorID]int{2: 1}
	o.peerList.ceremonies = []*[]deed.Card{{card(2, 9, "impostor", 1), card(4, 4, "moved", 1), card(5, 5, "newcomer", 0)}}
	want := map[mesh.ID]string{2: "member", 3: "former", 4: "moved", 5: "newcomer"}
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
