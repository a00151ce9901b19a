package requests

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// compounding returns a chain in epoch 10, with Izar in epoch 100 and validators of type 0x02.
func compounding(ether ...uint64) *Chain {
	c := madeUp(len(ether))
	c.Epoch, c.Izar = 10, 100
	for i, s := range c.Stakes {
		s.Credentials[0], s.Gwei = deposit.Compounding, ether[i]*deposit.GweiPerEther
	}
	return c
}

// registered is compounding, with validator 0 as the final target of all.
func registered(capEther uint16, ether ...uint64) *Chain {
	c := compounding(ether...)
	c.Stakes[0].XMSS = new(izar.Registration)
	for _, s := range c.Stakes {
		c.Registrations = append(c.Registrations, beacon.PQRegistration{Validator: s.Index, CapEther: capEther})
	}
	return c
}

func TestStakeMovesOnlyTowardsAKeyThatCanSign(t *testing.T) {
	for _, want := range []struct {
		evidence survey.Evidence
		standing survey.Standing
		fate     Fate
	}{
		{survey.Evidence{XMSSEnd: 101}, survey.Signs, Crosses},
		{survey.Evidence{SharesUnseen: true}, survey.Unseen, KeyUnseen},
		{survey.Evidence{XMSSUnseen: true}, survey.Unseen, KeyUnseen},
		{survey.Evidence{XMSSEnd: 100}, survey.Spent, KeySpent},
		{survey.Evidence{XMSSLost: true}, survey.Lost, KeyLost},
		{survey.Evidence{Refused: true}, survey.Refused, NotSigning},
		{survey.Evidence{Stopping: true}, survey.Stopping, NotSigning},
		{survey.Evidence{Halted: true}, survey.Halted, NotSigning},
		{survey.Evidence{Stopped: true}, survey.Stopped, NotSigning},
	} {
		keyless, c := compounding(32, 32), registered(MostCap, 32, 32)
		keyless.Stakes[0].Evidence, c.Stakes[0].Evidence = want.evidence, want.evidence
		if targets := keyless.Plan(MostCap).Targets; len(targets) != 1 || (targets[0].Index == 0) != (want.standing == survey.Signs) {
			t.Errorf("%+v: the plan chooses %v", want.evidence, targets)
		}
		if targets := c.Plan(MostCap).Targets; len(targets) != 1 || (targets[0].Index == 1) != want.standing.IsBarred() || len(targets[0].Sources) != 1 {
			t.Errorf("%+v: the plan keeps %v", want.evidence, targets)
		}
		if fate := c.Forecast(MostCap).Validators[0].Fate; fate != want.fate {
			t.Errorf("%+v: its fate is %s, want %s", want.evidence, fate, want.fate)
		}
		c.Epoch, c.Registrations = c.Izar, nil
		if _, err := c.Consolidate(c.Stakes[1], c.Stakes[0]); !errors.Is(err, want.standing.Err()) {
			t.Errorf("%+v: a consolidation gives %v, want %v", want.evidence, err, want.standing.Err())
		}
	}
}

func TestARenewalWithItsKeysSwappedIsRefused(t *testing.T) {
	c := compounding(32, 32)
	old, fresh := c.Stakes[0], c.Stakes[1]
	c.Epoch, old.XMSSEnd, old.Renewal, fresh.XMSSEnd, fresh.Renewal = 190, 200, &Renewal{From: 180}, 900, &Renewal{From: 700}
	if _, err := c.Consolidate(fresh, old); !strings.Contains(fmt.Sprint(err), "runs out in epoch 200") {
		t.Errorf("into the old key: %v", err)
	}
	if _, err := c.Consolidate(old, fresh); err != nil {
		t.Errorf("into the new key: %v", err)
	}
}

func TestATopUpThatCrowdsASourceOutShowsAndRewardsDoNot(t *testing.T) {
	for gwei, want := range map[uint64]Fate{32.9e9: Consolidated, 33e9: NoRoom, 63e9: NoRoom} {
		c := registered(96, 32, 32, 32)
		c.Stakes[0].Gwei = gwei
		if fate, targets := c.Forecast(96).Validators[2].Fate, len(c.Plan(96).Targets); fate != want || (targets == 2) != (want == NoRoom) {
			t.Errorf("beside %d Gwei the last source is %s, and the plan has %d targets", gwei, fate, targets)
		}
	}
	c := compounding(2047, 32)
	if _, err := c.consolidateInto(c.Stakes[0], c.Stakes[1]); err == nil {
		t.Error("a consolidation would pay out 31 of 32 ETH")
	}
}

func TestAPlanHasNoNeedlessKeyWhereverTheLargeValidatorStands(t *testing.T) {
	for at := range 4 {
		ether := slices.Insert([]uint64{32, 32, 32}, at, 96)
		if plan := compounding(ether...).Plan(96); len(plan.Targets) != 2 || len(plan.Unplaced) > 0 {
			t.Errorf("%v: %d targets, and %d unplaced", ether, len(plan.Targets), len(plan.Unplaced))
		}
	}
}

func TestAPlanKeepsTheKeysThatMembersHaveBegun(t *testing.T) {
	first, grown := compounding(32, 32, 32, 32).Plan(96), compounding(32, 32, 32, 32, 32)
	for _, target := range first.Targets {
		grown.Stakes[target.Index].XMSSBegun = true
	}
	if second := grown.Plan(96); !slices.Equal(second.Keyless(), first.Keyless()) {
		t.Errorf("the targets were %v, and are %v", first.Targets, second.Targets)
	}
}

func TestARenewedTargetPassesItsSourcesOn(t *testing.T) {
	onChain(t, 3, "", func(r *rig) {
		r.giveKeys(0, 2)
		r.register(MostCap)
		r.send(request.Consolidate(r.name(2), r.name(2), leastFee))
		renew := func(isPublic bool) ([]Request, error) {
			c := r.read()
			c.Public = isPublic
			return c.consolidateInto(c.Stakes[2], c.Stakes[0])
		}
		r.runTo(1)
		if _, err := renew(false); !strings.Contains(fmt.Sprint(err), "registered and final") {
			r.Errorf("before the heir is final: %v", err)
		}
		r.runTo(6.1)
		if _, err := renew(true); !errors.Is(err, ErrClosing) {
			r.Errorf("near the fork of a public network: %v", err)
		}
		r.sendAll(must(renew(false))...)
		if ether := r.cross(); !slices.Equal(ether, []int{0, 0, 96}) {
			r.Errorf("after the fork: %v", ether)
		}
	})
}

func TestBeforeIzarNoStakeMovesTowardsARegisteredKeyThatCannotSign(t *testing.T) {
	for says, evidence := range map[string]survey.Evidence{
		"<nil>": {XMSSEnd: 101}, "HAVE LOST": {XMSSLost: true}, "end before the fork": {XMSSEnd: 100}, "may be lost": {XMSSUnseen: true},
	} {
		c := registered(MostCap, 32, 32)
		c.Stakes[0].Evidence = evidence
		if _, err := c.Consolidate(c.Stakes[1], c.Stakes[0]); !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("%+v: got %v, want %q", evidence, err, says)
		}
	}
}

func TestNearAPublicForkOnlyARegisteredTargetTakesAConsolidation(t *testing.T) {
	c := registered(MostCap, 32, 32, 32)
	c.Public = true
	if _, err := c.Consolidate(c.Stakes[2], c.Stakes[1]); !strings.Contains(fmt.Sprint(err), "fork is near") {
		t.Errorf("into a source: %v", err)
	}
	if _, err := c.Consolidate(c.Stakes[2], c.Stakes[0]); err != nil {
		t.Errorf("into the target: %v", err)
	}
}

func TestAConsolidationThatIsPendingAtTheForkGetsATargetWithAKey(t *testing.T) {
	for mends, want := range map[bool][]int{false: {64, 0, -32}, true: {32, 64, 0}} {
		onChain(t, 3, "", func(r *rig) {
			r.giveKeys(0)
			r.register(MostCap)
			r.send(request.Consolidate(r.name(1), r.name(1), leastFee))
			r.runTo(izarEpoch - 3.9)
			r.send(request.Consolidate(r.name(2), r.name(1), leastFee))
			r.runTo(izarEpoch - 3.4)
			r.expectFates(MostCap, Crosses, Consolidated, Dropped)
			if mends {
				r.register(MostCap)
				r.runTo(izarEpoch - 0.5)
				r.expectFates(MostCap, Crosses, Crosses, Leaving)
			}
			if ether := r.cross(); !slices.Equal(ether, want) {
				r.Errorf("after the fork: %v, want %v", ether, want)
			}
		})
	}
}
