package poolstate_test

import (
	"errors"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
)

func TestASpareCountsAgainstFUntilTheGuardianAcceptsIt(t *testing.T) {
	p := newRuled(t, 7)
	expect := func(when string, leaver cluster.OperatorID, want error) {
		t.Helper()
		if got := p.State.CheckFillable(p.key(), leaver); !errors.Is(got, want) {
			t.Errorf("%s: got %v, want %v", when, got, want)
		}
	}
	refresh := func() {
		p.orders(reshare(p.key().NextGeneration(), p.key().Members()), nil)
		p.writes(p.proved(), nil)
	}
	p.replaces(7, 10)
	refresh()
	expect("with one spare of two", 6, nil)
	p.replaces(6, 11)
	expect("with two, and a refresh between them", 5, ErrSparesUnaccepted)
	refresh()
	p.orders(usualRule, nil)
	expect("after another refresh, and the same policy", 5, ErrSparesUnaccepted)
	expect("for a spare's own seat", 10, nil)

	p.mends(10, 12, nil)
	p.writes(closeReplacements, nil)
	expect("once a spare was a leaver, and has kept its seat", 5, ErrSparesUnaccepted)

	p.orders(Order{Rule: &mandate.AutoReplacePolicy{Spares: ids{11, 12}, After: time.Hour, Pause: rulesPause}}, nil)
	expect("once the guardian has accepted one", 5, nil)
}
