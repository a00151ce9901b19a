package coordinator

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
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
	if mandates[0].Policy == nil && mandates[0].OwnPolicy == nil && !packsSchedule(mandates) {
		return nil, nil
	}
	if covered, err = p.seriesCoveredBy(mandates); err != nil || len(mandates) < 2 || !followEachOther(mandates) {
		return covered, err
	}
	return covered, manifest.Save(p.seriesPath(mandates), &mandatefile.File{Mandates: mandates})
}

// packsSchedule reports whether packed own policies begin in several epochs. Otherwise none brings a schedule back.
func packsSchedule(mandates []mandate.Mandate) bool {
	first, last := mandates[0].OwnPolicies, mandates[len(mandates)-1].OwnPolicies
	return len(first) > 0 && len(last) > 0 && first[0].From != last[len(last)-1].From
}

func (p *Pool) seriesPath(mandates []mandate.Mandate) string {
	var digests []manifest.Digest
	for _, m := range mandates {
		digests = append(digests, m.Digest())
	}
	dir := unfinishedPolicyDir
	if len(mandates) > 0 && mandates[0].ValidatorsPolicies() != nil {
		dir = unfinishedOwnPolicyDir
	}
	return p.folder.Path(dir, p.seriesName(digests))
}

// seriesName names a series' file by a code that only the hot key can make.
// Otherwise whoever can write the folder could put a signed but abandoned draft into a series.
func (p *Pool) seriesName(mandates []manifest.Digest) string {
	code := hmac.New(sha256.New, p.folder.HotKey())
	code.Write([]byte("splitkey unfinished policy"))
	for _, digest := range mandates {
		code.Write(digest[:])
	}
	return fmt.Sprintf("%x.json", code.Sum(nil))
}

// keptSeries is a file of mandates for the pool's policy. They may be from before the pool's migration.
type keptSeries struct {
	mandates []manifest.Digest
	policies []keptPolicy
	isBroken bool // some mandate does not name the one before
}

type keptPolicy struct {
	mandate.PoolPolicy
	mandate  manifest.Digest
	isSigned bool // by the present guardian
}

func (s *keptSeries) add(digest, previous manifest.Digest, policy *mandate.PoolPolicy, unsigned error) {
	s.isBroken = s.isBroken || len(s.mandates) > 0 && previous != s.mandates[len(s.mandates)-1]
	s.mandates = append(s.mandates, digest)
	if policy != nil {
		s.policies = append(s.policies, keptPolicy{*policy, digest, unsigned == nil})
	}
}

func (p *Pool) loadSeries(path string) (series keptSeries, _ error) {
	file, err := mandatefile.Load(path)
	if errors.Is(err, mandatefile.ErrOfOldLog) {
		return p.loadOldSeries(path)
	}
	if err != nil {
		return series, err
	}
	for _, m := range file.Mandates {
		series.add(m.Digest(), m.Previous, m.Policy, m.Verify(p.State().Pool, p.State().Guardian))
	}
	return series, nil
}

func (p *Pool) loadOldSeries(path string) (series keptSeries, _ error) {
	file, err := poollog.LoadMandateFile(path)
	if err != nil {
		return series, err
	}
	for _, m := range file.Mandates {
		series.add(m.Digest(), m.Previous, m.Policy, m.Verify(p.State().Pool, p.State().Guardian))
	}
	return series, nil
}

// seriesCoveredBy returns the files that are of no use once some mandates are in the log: their own, and each series of
// which they order all that is owed. Mandates that were drafted in another folder know nothing of the rest.
func (p *Pool) seriesCoveredBy(mandates []mandate.Mandate) (paths []string, _ error) {
	if mandates[0].ValidatorsPolicies() != nil {
		return []string{p.seriesPath(mandates)}, nil
	}
	logged, _, err := p.policyHistory()
	if err != nil {
		return nil, err
	}
	staysOwed := func(owed keptPolicy) bool { return !logged[owed.mandate] && !orderPolicyFrom(mandates, owed.From) }
	for _, path := range manifest.Files(p.folder.Path(unfinishedPolicyDir)) {
		kept, err := p.loadSeries(path)
		if err == nil && !slices.ContainsFunc(kept.policies, staysOwed) {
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
	logged, lastPolicy, err := p.policyHistory()
	if err != nil {
		return nil, false, err
	}
	var last []keptPolicy          // the series that nothing has overtaken
	var stale []mandate.PoolPolicy // what the others owe
	for _, path := range manifest.Files(p.folder.Path(unfinishedPolicyDir)) {
		kept, err := p.loadSeries(path)
		if err != nil {
			return nil, false, fmt.Errorf("%w; remove it, and read `splitkey pool policy`", err)
		}
		if kept.isBroken {
			return nil, false, fmt.Errorf("%s holds no series of mandates; remove it, and read `splitkey pool policy`", path)
		}
		series := kept.policies
		inForce := slices.IndexFunc(series, func(k keptPolicy) bool { return !logged[k.mandate] })
		if inForce < 1 {
			continue
		}
		isLast := series[inForce-1].mandate == lastPolicy && filepath.Base(path) == p.seriesName(kept.mandates)
		var rest []mandate.PoolPolicy
		for _, k := range series[inForce:] {
			rest = append(rest, k.PoolPolicy)
			isLast = isLast && k.isSigned
		}
		if isLast && last == nil {
			last, owed = series, rest
		} else {
			stale = append(stale, rest...)
		}
	}
	stale = filter(stale, func(policy mandate.PoolPolicy) bool {
		return !slices.ContainsFunc(last, func(k keptPolicy) bool { return k.From == policy.From })
	})
	return append(owed, stale...), len(stale) > 0, nil
}

// policyHistory returns the log's mandates, and the last that sets the pool's policy. It reads them only if the folder
// has a series.
func (p *Pool) policyHistory() (logged map[manifest.Digest]bool, lastPolicy manifest.Digest, _ error) {
	if len(manifest.Files(p.folder.Path(unfinishedPolicyDir))) == 0 {
		return nil, lastPolicy, nil
	}
	old, err := p.log.OldLog()
	if err != nil {
		return nil, lastPolicy, err
	}
	logged = map[manifest.Digest]bool{}
	for _, entry := range old {
		if m := entry.Mandate; m != nil && m.Policy != nil {
			logged[m.Digest()], lastPolicy = true, m.Digest()
		}
	}
	chain, err := p.log.Mandates()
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
