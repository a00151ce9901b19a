package coordinator

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A change of policy takes several mandates if policies are scheduled. The first ends the schedule, and the others bring
// it back. A command can die in between, or lose its turn to another copy. So the folder keeps such a series until a
// change is whole, and the next change goes on from the schedule that was meant.

// unfinishedPolicyDir holds a file of mandates for each such series.
const unfinishedPolicyDir = "unfinished-policy"

// keepSeries comes before the first of some signed mandates is appended.
func (p *Pool) keepSeries(mandates []poollog.Mandate) error {
	if len(mandates) < 2 || mandates[0].Policy == nil || !followEachOther(mandates) {
		return nil
	}
	first := mandates[0].Digest()
	path := p.path(unfinishedPolicyDir, fmt.Sprintf("%x.json", first[:6]))
	return manifest.Save(path, poollog.MandateFile{Mandates: mandates})
}

// forgetSeries comes after the last mandate of a change of policy.
func (p *Pool) forgetSeries() error { return os.RemoveAll(p.path(unfinishedPolicyDir)) }

// OwedPolicies returns the scheduled policies that an unfinished change has ended, and has yet to bring back.
// If overtaken is set, somebody else has changed the policy since, so they may no longer be wanted as they are.
func (p *Pool) OwedPolicies() (owed []poollog.PoolPolicy, overtaken bool, _ error) {
	state := p.State()
	for _, path := range manifest.Files(p.path(unfinishedPolicyDir)) {
		file, err := poollog.LoadMandateFile(path)
		if err != nil {
			return nil, false, fmt.Errorf("%w; remove it, and read `splitkey pool policy`", err)
		}
		if !followEachOther(file.Mandates) {
			return nil, false, fmt.Errorf("%s holds no series of mandates; remove it, and read `splitkey pool policy`", path)
		}
		series := filter(file.Mandates, func(m poollog.Mandate) bool { return m.Policy != nil })
		inForce := slices.IndexFunc(series, func(m poollog.Mandate) bool { return !p.log.HasMandate(m.Digest()) })
		if inForce < 1 {
			continue
		}
		owed, overtaken = nil, *series[inForce-1].Policy != state.Policies[len(state.Policies)-1]
		ended := p.scheduleBefore(series[0].Digest())
		for _, m := range series[inForce:] {
			owed = append(owed, *m.Policy)
			overtaken = overtaken || m.Verify(state.Pool, state.Guardian) != nil ||
				!bringsBack(*m.Policy, ended, series[0].Policy.Policy)
		}
		if !overtaken {
			break
		}
	}
	return owed, overtaken, nil
}

// scheduleBefore returns the policies that the log's mandates had set before this one.
func (p *Pool) scheduleBefore(mandate manifest.Digest) (schedule []poollog.PoolPolicy) {
	for _, decided := range p.log.Entries() {
		m := decided.Mandate
		if m == nil || m.Policy == nil {
			continue
		}
		if m.Digest() == mandate {
			break
		}
		schedule = filter(schedule, func(earlier poollog.PoolPolicy) bool { return earlier.From < m.Policy.From })
		schedule = append(schedule, *m.Policy)
	}
	return schedule
}

// bringsBack reports whether a policy was on the ended schedule, and pays whom it paid there or whom the change names.
// Anybody who can write the folder can put a signed but abandoned draft into a series, so the log must bear it out.
func bringsBack(owed poollog.PoolPolicy, ended []poollog.PoolPolicy, changed manifest.Policy) bool {
	pays := owed.Policy.FeeRecipient
	return slices.ContainsFunc(ended, func(was poollog.PoolPolicy) bool {
		return was.From == owed.From && (pays == was.Policy.FeeRecipient || pays == changed.FeeRecipient)
	})
}

// followEachOther reports whether each mandate names the one before, as those of a series do.
func followEachOther(mandates []poollog.Mandate) bool {
	for i := 1; i < len(mandates); i++ {
		if mandates[i].Previous != mandates[i-1].Digest() {
			return false
		}
	}
	return true
}

// meantPolicies returns the log's policies and those that are owed. Of overtaken ones it tells once, by failing.
func (p *Pool) meantPolicies() (all []poollog.PoolPolicy, someOwed bool, _ error) {
	owed, overtaken, err := p.OwedPolicies()
	if err != nil || !overtaken {
		return slices.Concat(p.State().Policies, owed), len(owed) > 0, err
	}
	var lost []string
	for _, policy := range owed {
		lost = append(lost, fmt.Sprintf("the policy due in epoch %d, with the fee recipient %v",
			policy.From, policy.Policy.FeeRecipient))
	}
	err = fmt.Errorf("an unfinished change has ended %s. The policy or the guardian has changed since, or the log "+
		"does not bear that out, so nothing is brought back: "+
		"read `splitkey pool policy`, and order again what you want", strings.Join(lost, ", and "))
	return nil, false, errors.Join(err, p.forgetSeries())
}
