package profiles

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// An operator stalls while a peer asks three times. The peer's word that it hears again overtakes the third ask.
func TestAnAskThatComesLateLeavesNobodyUnheard(t *testing.T) {
	var toStalled, toPeer [][]byte
	stalled := NewExchange(Profile{}, func(_ cluster.OperatorID, frame []byte) { toPeer = append(toPeer, frame) })
	peer := NewExchange(Profile{}, func(_ cluster.OperatorID, frame []byte) { toStalled = append(toStalled, frame) })
	deliver := func() {
		for len(toStalled)+len(toPeer) > 0 {
			for ; len(toStalled) > 0; toStalled = toStalled[1:] {
				stalled.Frame(2, toStalled[0])
			}
			for ; len(toPeer) > 0; toPeer = toPeer[1:] {
				peer.Frame(1, toPeer[0])
			}
		}
	}
	for range unheardAfter {
		peer.Ask([]cluster.OperatorID{1})
	}
	late := toStalled[unheardAfter-1]
	toStalled = toStalled[:unheardAfter-1]
	deliver()
	stalled.Frame(2, late)
	deliver()

	stalled.Recheck(func(cluster.OperatorID) bool { return true })
	if got := stalled.UnheardBy(); !slices.Equal(got, []cluster.OperatorID{2}) {
		t.Errorf("while nothing of ours has arrived, we are unheard by %v", got)
	}
	peer.Ask(nil)
	deliver()
	if got := stalled.UnheardBy(); len(got) > 0 {
		t.Errorf("every frame arrives, and we are still unheard by %v", got)
	}
}
