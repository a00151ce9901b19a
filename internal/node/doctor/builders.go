package doctor

import (
	"context"
	"net/url"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/monotonic"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// poolTerms is what the folder's copies of the pools' logs say, once all that is scheduled has begun.
type poolTerms struct {
	ours, all    map[tbls.PublicKey]bool // validators
	recipients   []duty.Address
	builders     []string
	usesBuilders bool
}

// pays is true of any address while no pool names one.
func (t poolTerms) pays(to duty.Address) bool {
	return len(t.recipients) == 0 || slices.Contains(t.recipients, to)
}

func (e *exam) readTerms() poolTerms {
	terms := poolTerms{ours: map[tbls.PublicKey]bool{}, all: map[tbls.PublicKey]bool{}}
	add := func(builders duty.BuilderList) {
		for _, b := range builders.Builders() {
			if !slices.Contains(terms.builders, b.URL) {
				terms.builders = append(terms.builders, b.URL)
			}
		}
	}
	add(e.Builders)
	for _, path := range manifest.Files(e.path(operator.PoolsDir)) {
		state, err := logkeeper.StoredState(path, e.record.Identity, e.record.ChainSpec().GenesisTime)
		if err != nil || len(state.Policies) == 0 {
			continue // the check of the folder names a damaged file
		}
		policies := []manifest.Policy{state.Policies[len(state.Policies)-1].Policy}
		if to := policies[0].FeeRecipient; to != (duty.Address{}) {
			terms.recipients = append(terms.recipients, to)
		}
		for v := range state.Validators() {
			terms.all[v.PublicKey] = true
		}
		for v := range state.Concerning(e.record.Identity) {
			terms.ours[v.PublicKey] = true
			policies = append(policies, state.PolicyAt(v.ValidatorID, ^duty.Epoch(0)))
		}
		for _, policy := range slices.CompactFunc(policies, func(a, b manifest.Policy) bool { return a.Builder == b.Builder && a.Builders == b.Builders }) {
			if policy.Builder {
				terms.usesBuilders = true
				add(policy.Builders)
			}
		}
	}
	return terms
}

// builders reports whether each one answers. A builder's silence costs its bids, and no block, so it is only a warning.
func (e *exam) builders(ctx context.Context, terms poolTerms, healthy []reading, forks []duty.Fork) (allAnswer bool) {
	if terms.usesBuilders && !forks[0].Rules().SeparatePayload {
		e.note(Healthy, "", "before Gloas only a signed registration reaches the relays behind a node, so they were not tried")
	}
	type answer struct {
		name string
		took time.Duration
		err  error
	}
	answers := make([]answer, len(terms.builders))
	fanout.Over(len(answers), len(answers), func(i int) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		began := time.Now()
		answers[i].name, answers[i].err = beacon.ProbeBuilder(ctx, beacon.Seams{Sockets: e.Sockets, Monotonic: monotonic.Now}, terms.builders[i])
		answers[i].took = time.Since(began)
	})
	allAnswer = true
	isElsewhere := slices.ContainsFunc(healthy, func(r reading) bool { return !r.health.Local })
	for i, a := range answers {
		switch at, _ := url.Parse(terms.builders[i]); {
		case a.err == nil:
			e.note(Healthy, "", "%s answered in %v. Its bids need a signed auth, and were not tried", a.name, brief(a.took))
		case isElsewhere && at != nil && sockets.IsLoopback(at.Host):
			e.note(Warning, "Ask for its /eth/v1/builder/status from the node's machine.", "%s lies beside the beacon node, and was not reached from here", a.name)
		default:
			allAnswer = false
			e.note(Warning, "Let the beacon node's machine reach it, or tell the pool that the builder is down. Until then its bids are lost.",
				"the builder %s cannot be reached: %v", a.name, a.err)
		}
	}
	return allAnswer
}
