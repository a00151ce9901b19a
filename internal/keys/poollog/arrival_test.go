package poollog_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestOperatorsKeepTheOrderOfTheirFirstAdmission(t *testing.T) {
	r := newReplica(t)
	for _, id := range []cluster.OperatorID{30, 20, 30, 2} {
		r.order(Order{Admit: []manifest.OperatorRecord{testpool.Record(id)}})
		r.change(Change{Confirm: new(r.State().LastMandate)})
	}
	for id, want := range map[cluster.OperatorID]int{1: 0, 2: 0, 30: 1, 20: 2} {
		if got := r.State().Arrival(id); got != want {
			t.Errorf("operator %d has the arrival %d, want %d", id, got, want)
		}
	}
}
