package profiles

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestAForkIsInVainOnlyIfEachCommitteeHasOverFMembersThatLackIt(t *testing.T) {
	type ids = []cluster.OperatorID
	e := NewExchange(Profile{}, func(cluster.OperatorID, []byte) {})
	for peer, from := range map[cluster.OperatorID]duty.Epoch{2: 1, 3: 9, 4: 10, 5: 0, 8: 1} { // 5 runs v0.3.1, and 6 and 7 are silent
		e.Frame(peer, Format.Append([]byte{Tag}, &Profile{NoForkFrom: from}))
	}
	for _, test := range []struct {
		members []ids
		want    bool
	}{
		{nil, false},
		{[]ids{{1, 2, 3, 4}}, true},
		{[]ids{{1, 2, 4, 5}}, false},
		{[]ids{{1, 2, 6, 7}}, false},
		{[]ids{{1, 2, 3, 4}, {1, 2, 4, 5}}, false},
		{[]ids{{1, 2, 3, 4, 5, 6, 7}}, false},
		{[]ids{{1, 2, 3, 4}, {1, 2, 3, 4, 5, 6, 8}}, true},
	} {
		var committees []*cluster.Committee
		for _, members := range test.members {
			committees = append(committees, &cluster.Committee{Members: members})
		}
		if got := e.AllLackFork(committees, 9); got != test.want {
			t.Errorf("%v: %v", test.members, got)
		}
	}
}

func TestAForkIsBackedOnlyIfEachCommitteeHas2fPeersThatDateIt(t *testing.T) {
	e := NewExchange(Profile{}, func(cluster.OperatorID, []byte) {})
	for peer, from := range map[cluster.OperatorID]duty.Epoch{2: 10, 3: 10, 4: 9} {
		e.Frame(peer, Format.Append([]byte{Tag}, &Profile{NoForkFrom: from}))
	}
	backed, short := &cluster.Committee{Members: []cluster.OperatorID{1, 2, 3, 4}}, &cluster.Committee{Members: []cluster.OperatorID{1, 2, 4, 5}}
	if !e.AllDateFork([]*cluster.Committee{backed}, 9) || e.AllDateFork([]*cluster.Committee{backed, short}, 9) || e.AllDateFork(nil, 9) {
		t.Error("it has miscounted")
	}
}
