package poollog_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
)

func TestABarredOperatorKeepsItsSeatsAndGainsNone(t *testing.T) {
	r := withKey(t)
	before := r.State()
	r.order(Order{Placement: &PlacementChange{Bar: ids{1, 5}}})
	r.refuses(r.mandate(reshare(1, otherFour)), "is barred")
	r.order(reshare(1, ids{1, 2, 3, 6}))
	r.restart()
	if !r.State().Placement.Barred(5) || before.Placement.Barred(5) {
		t.Error("the bar is lost in a restart, or has changed an earlier state")
	}
	r.order(Order{Placement: &PlacementChange{Lift: ids{5}}})
	r.order(reshare(1, otherFour))
}

func TestThePoolsCorrectionOverrulesAnOperatorsLabel(t *testing.T) {
	r := newReplica(t)
	record := manifest.OperatorRecord{ID: 1, Labels: map[string]string{"Provider": "Own", "region": "eu"}}
	expectLabels := func(want string) {
		t.Helper()
		if got := fmt.Sprint(r.State().Placement.Labels(record)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	correct := func(id cluster.OperatorID, key, value string) Order {
		return Order{Placement: &PlacementChange{Corrections: []LabelCorrection{{id, key, value}}}}
	}
	expectLabels("map[provider:own] map[region:eu]")
	r.order(correct(1, "provider", "acme"))
	r.order(Order{Placement: &PlacementChange{Hard: &HardLabels{[]string{"region"}}}})
	expectLabels("map[region:eu] map[provider:acme]")
	r.order(correct(1, "provider", ""))
	expectLabels("map[region:eu] map[provider:own]")

	r.refuses(r.mandate(correct(99, "provider", "acme")), "has not admitted operator 99")
	r.refuses(r.mandate(correct(1, "Provider", "acme")), "lower case")
	r.refuses(r.mandate(correct(1, "provider", "\x1b[2J")), "letters, digits")
}
