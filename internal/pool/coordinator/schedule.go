package coordinator

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A change of policy takes several mandates if policies are scheduled. The first ends the schedule, and the others bring
// it back. A command can die in between, or lose its turn to another copy. So the folder keeps such a series until a
// change is whole, and the next change goes on from the schedule that was meant.

// These hold a file of mandates for each such series: of the pool's policy, and of validators' own.
const (
	unfinishedPolicyDir    = "unfinished-policy"
	unfinishedOwnPolicyDir = "unfinished-own-policy"
)

// keepSeries comes before the first of some signed mandates is sent. It returns the files that are of no use once all
// of them are in the log.
func (p *Pool) keepSeries(mandates []mandate.Mandate) (covered []string, err error) {
	if mandates[0].Policy == nil && mandates[0].OwnPolicy == nil {
		return nil, nil
	}
	if covered, err = p.seriesCoveredBy(mandates); err != nil || len(mandates) < 2 || !followEachOther(mandates) {
		return covered, err
	}
	return covered, manifest.Save(p.seriesPath(mandates), mandatefile.New(p.State(), mandates, nil))
}

// seriesPath names a series' file by a code that only the hot key can make.
// Otherwise whoever can write the folder could put a signed but abandoned draft into a series.
func (p *Pool) seriesPath(mandates []mandate.Mandate) string {
	code := hmac.New(sha256.New, p.folder.HotKey())
	code.Write([]byte("splitkey unfinished policy"))
	for _, m := range mandates {
		digest := m.Digest()
		code.Write(digest[:])
	}
	dir := unfinishedPolicyDir
	if len(mandates) > 0 && mandates[0].OwnPolicy != nil {
		dir = unfinishedOwnPolicyDir
	}
	return p.folder.Path(dir, fmt.Sprintf("%x.json", code.Sum(nil)))
}

// seriesCoveredBy returns the files that are of no use once some mandates are in the log: their own, and each series of
// which they order all that is owed. Mandates that were drafted in another folder know nothing of the rest.
func (p *Pool) seriesCoveredBy(mandates []mandate.Mandate) (paths []string, _ error) {
	if mandates[0].OwnPolicy != nil {
		return []string{p.seriesPath(mandates)}, nil
	}
	logged, _, err := p.policyHistory()
	if err != nil {
		return nil, err
	}
	staysOwed := func(owed mandate.Mandate) bool {
		return owed.Policy != nil && !logged[owed.Digest()] && !orderPolicyFrom(mandates, owed.Policy.From)
	}
	for _, path := range manifest.Files(p.folder.Path(unfinishedPolicyDir)) {
		file, err := mandatefile.Load(path)
		if err == nil && !slices.ContainsFunc(file.Mandates, staysOwed) {
			paths = append(paths, path)
		}
	}
	return append(paths, p.seriesPath(mandates)), nil
}

func orderPolicyFrom(mandates []mandate.Mandate, epoch duty.Epoch) bool {
	return slices.ContainsFunc(mandates, func(m mandate.Mandate) bool { return m.Policy != nil && m.Policy.From == epoch })
}

// forgetSeries comes after a change of policy that was drafted with all that is owed.
func (p *Pool) forgetSeries() error { return os.RemoveAll(p.folder.Path(unfinishedPolicyDir)) }

// OwedPolicies returns the scheduled policies that an unfinished change has ended, and has yet to bring back.
// If overtaken is set, somebody else has changed the policy since, so they may no longer be wanted as they are.
// It is also set for a series that this hot key did not keep, and if the last series leaves out what an earlier one owes.
func (p *Pool) OwedPolicies() (owed []mandate.PoolPolicy, overtaken bool, _ error) {
	state := p.State()
	logged, lastPolicy, err := p.policyHistory()
	if err != nil {
		return nil, false, err
	}
	var last []mandate.Mandate     // the series that nothing has overtaken
	var stale []mandate.PoolPolicy // what the others owe
	for _, path := range manifest.Files(p.folder.Path(unfinishedPolicyDir)) {
		file, err := mandatefile.Load(path)
		if err != nil {
			return nil, false, fmt.Errorf("%w; remove it, and read `splitkey pool policy`", err)
		}
		if !followEachOther(file.Mandates) {
			return nil, false, fmt.Errorf("%s holds no series of mandates; remove it, and read `splitkey pool policy`", path)
		}
		series := filter(file.Mandates, func(m mandate.Mandate) bool { return m.Policy != nil })
		inForce := slices.IndexFunc(series, func(m mandate.Mandate) bool { return !logged[m.Digest()] })
		if inForce < 1 {
			continue
		}
		isLast := series[inForce-1].Digest() == lastPolicy && path == p.seriesPath(file.Mandates)
		var rest []mandate.PoolPolicy
		for _, m := range series[inForce:] {
			rest = append(rest, *m.Policy)
			isLast = isLast && m.Verify(state.Pool, state.Guardian) == nil
		}
		if isLast && last == nil {
			last, owed = series, rest
		} else {
			stale = append(stale, rest...)
		}
	}
	stale = filter(stale, func(policy mandate.PoolPolicy) bool { return !orderPolicyFrom(last, policy.From) })
	return append(owed, stale...), len(stale) > 0, nil
}

// policyHistory returns the log's mandates, and the last that sets the pool's policy. It reads them only if the folder
// has a series.
func (p *Pool) policyHistory() (logged map[manifest.Digest]bool, lastPolicy manifest.Digest, _ error) {
	if len(manifest.Files(p.folder.Path(unfinishedPolicyDir))) == 0 {
		return nil, lastPolicy, nil
	}
	chain, err := p.log.Mandates()
	logged = map[manifest.Digest]bool{}
	for _, m := range chain {
		if logged[m.Digest()] = true; m.Policy != nil {
			lastPolicy = m.Digest()
		}
	}
	return logged, lastPolicy, err
}

// followEachOther reports whether each mandate names the one before, as those of a series do.
func followEachOther(mandates []mandate.Mandate) bool {
	for i := 1; i < len(mandates); i++ {
		if mandates[i].Previous != mandates[i-1].Digest() {
			return false
		}
	}
	return true
}

// meantPolicies returns the log's policies and those that are owed. Of overtaken ones it tells once, by failing.
func (p *Pool) meantPolicies() (all []mandate.PoolPolicy, someOwed bool, _ error) {
	owed, overtaken, err := p.OwedPolicies()
	if err != nil || !overtaken {
		return slices.Concat(p.State().Policies, owed), len(owed) > 0, err
	}
	var lost []string
	for _, policy := range owed {
		lost = append(lost, fmt.Sprintf("the policy due in epoch %d, with the fee recipient %v",
			policy.From, policy.Policy.FeeRecipient))
	}
	err = fmt.Errorf("an unfinished change has ended %s. The policy or a key has changed since, or this folder's "+
		"hot key did not begin that change. So nothing is brought back: "+
		"read `splitkey pool policy`, and order again what you want", strings.Join(lost, ", and "))
	return nil, false, errors.Join(err, p.forgetSeries())
}
