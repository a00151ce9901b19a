package requests

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/input"
)

// handOut has another program run all validators from one on, and lists them: by turns by key and by index.
func (r *rig) handOut(first int) (all []Validator) {
	all, r.validators = r.validators, slices.Clone(r.validators[:first])
	for v := first; v < len(all); v++ {
		r.outside = append(r.outside, []input.Listed{{Key: all[v].Key}, {Index: duty.ValidatorIndex(v)}}[v%2])
	}
	return all
}

func TestOutsideValidatorsGoOnlyIntoTheirOwnCustomersTargets(t *testing.T) {
	onChain(t, 5, "", func(r *rig) {
		all := r.handOut(2)
		r.validators[0].Customer, r.outside[0].Customer, r.outside[1].Customer = "acme", "acme", "bolt"
		r.outside = append(r.outside, input.Listed{Key: all[1].Key}, input.Listed{Index: 2}) // the pool's own, and a repeat
		r.register(MostCap)
		r.runTo(4)
		r.expectFates(MostCap, Crosses, Crosses, Consolidated, Unregistered, Consolidated)
		if left := r.read().Plan(MostCap).Unplaced; len(left) != 1 || !strings.Contains(left[0].Why, `the customer "bolt"`) {
			r.Errorf("the plan leaves out %v", left)
		}
		if ether := r.cross(); !slices.Equal(ether, []int{64, 64, 0, -32, 0}) {
			r.Errorf("after the fork: %v", ether)
		}
	})
}

func TestAnOutsideTargetBecomesASourceOnlyAfterItsOwnSources(t *testing.T) {
	onChain(t, 3, "", func(r *rig) {
		all := r.handOut(1)
		theirs := newRegistration(all[1].Key)
		theirs.BalanceCap = MostCap
		r.send(must(request.Register(theirs, ledger.ChainID)), request.ConsolidateAtIzar(request.Name(all[2].Key), request.Name(all[1].Key)))
		r.runTo(3)
		r.expectFates(MostCap, Unregistered, StaysOutside, StaysOutside)
		listed := r.outside
		for i, step := range []struct{ listed, written int }{{1, 1}, {2, 1}, {2, 1}, {2, 0}} {
			r.runTo(float64(4 + i))
			r.outside = listed[:step.listed]
			if written := r.register(MostCap); written != step.written {
				r.Errorf("with %d listed, %d requests were written, want %d", step.listed, written, step.written)
			}
		}
		if ether := r.cross(); !slices.Equal(ether, []int{96, 0, 0}) {
			r.Errorf("after the fork: %v", ether)
		}
	})
}

func TestAListThatTheChainDoesNotKnowIsRefused(t *testing.T) {
	onChain(t, 2, "", func(r *rig) {
		known, undeposited := r.handOut(1)[1].Key, must(tbls.GenerateKey(rand.Reader)).PublicKey()
		mistyped := known
		mistyped[20]++
		for says, list := range map[string][]input.Listed{
			"<nil>":              {{Key: known}, {Key: undeposited}},
			"b: the chain has":   {{Key: known, List: "a"}, {Key: undeposited, List: "b"}},
			"typing error":       {{Key: known}, {Key: mistyped}},
			"has no validator 7": {{Index: 1}, {Index: 7}},
		} {
			c, err := Read(r.Context(), r.node, r.validators, list...)
			if !strings.Contains(fmt.Sprint(err), says) || err == nil && (len(c.Unlisted) != 1 || len(c.Outside()) != 1) {
				r.Errorf("got %v, want %q", err, says)
			}
		}
	})
}

func TestEachSourceGoesIntoATargetWithItsAddressAndRoom(t *testing.T) {
	c := compounding(32, 2016, 32, 32, 32, 32)
	targets, sources := c.Stakes[:3], c.Stakes[3:]
	targets[0].Credentials[31]++
	sources[2].Credentials[31]++
	choose := c.Chooser(targets)
	for i, want := range []duty.ValidatorIndex{1, 2, 0} {
		target := choose(sources[i])
		if _, err := c.Consolidate(sources[i], target); err != nil || target.Index != want {
			t.Errorf("source %d went into %d, want %d: %v", i, target.Index, want, err)
		}
	}
}
