package watch

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

func TestALeanXMSSKeyIsDueForRenewalAndThenStopsItsValidator(t *testing.T) {
	for _, want := range []struct {
		epoch   int
		worn    string
		signing Signing
		causes  []Cause
	}{
		{74, "", Safe, nil},
		{74, "members have left", Safe, []Cause{"izar_key_renewal"}},
		{99, "", Safe, []Cause{"izar_key_renewal"}},
		{100, "", Stopped, []Cause{"izar_key_spent"}},
	} {
		facts := oneCommittee(4)
		facts.Roster.Clock = new(duty.Chain)
		facts.Roster.Clock.SlotLength, facts.Roster.Clock.SlotsPerEpoch = time.Second, 60
		facts.Now, facts.Izar.HasCome = time.Time{}.Add(time.Duration(want.epoch)*time.Minute), true
		facts.Roster.izarKeys = findIzarKeys([]requests.Validator{{
			XMSS: new(izar.Registration), Evidence: survey.Evidence{XMSSEnd: 100}, Renewal: &requests.Renewal{From: 75, By: 100, Worn: want.worn},
		}})
		got := Judge(facts)
		if v := got.Validators[0]; v.Signing != want.signing || !slices.Equal(v.Causes, want.causes) || got.Operators[0].Failing > 0 {
			t.Errorf("want %+v, and got %+v with %+v", want, v, got.Operators[0])
		}
	}
}

func TestTheSilentNewcomersOfAResharingAreNamed(t *testing.T) {
	facts := oneCommittee(7)
	v := &facts.Roster.Validators[0]
	v.Members, v.NextMembers, v.Needs = v.Members[:4], []id{1, 5, 6, 7}, report.NeedsHandover
	delete(facts.Words, 5)
	delete(facts.Words, 6)
	var named []id
	for _, finding := range Judge(facts).Findings {
		for _, c := range finding.Cases {
			if finding.Severity == Warning && c.Validators == 1 {
				named = append(named, c.Operator)
			}
		}
	}
	if !slices.Equal(named, []id{5, 6}) {
		t.Errorf("the warnings about the validator name %v", named)
	}
}
