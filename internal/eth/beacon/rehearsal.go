package beacon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file makes each duty's reading requests with no key, and sends nothing that is signed.
//
// A node may keep its first answer for a slot, and give that to the operator that runs beside us. So we ask for a vote only
// once a real one would be too late, and for a block only in a slot of a validator that is not ours.

// noSignature is the point at infinity. The Beacon API takes it in place of a reveal, for a block that is never signed.
var noSignature = tbls.Signature{0xc0}

const (
	// farthestStranger is how many slots we wait at most for one whose proposer is not ours.
	farthestStranger = 4
	// blockTries allows for a slot whose real block is quicker than our request. Under Gloas, so many strangers' blocks
	// that pay one address show that to be the node's default, and no proposer's preference.
	blockTries = 3
)

var (
	// ErrNoRoute says that a node does not know a request at all.
	ErrNoRoute = errors.New("the node has no such route")
	// ErrNoRouteYet is that for a coming fork's way to publish. Nothing says that a node has those before the fork.
	ErrNoRouteYet = errors.New("the node does not know it yet")
	// ErrNotTried says that a request could not be made.
	ErrNotTried = errors.New("not tried")

	errOwnSlots = fmt.Errorf("%w, since the operator is running, and proposes in each of the next slots", ErrNotTried)
)

// Trial is one request of a rehearsal.
type Trial struct {
	Kind duty.Kind // whose value was asked for; zero for a list
	What string
	Took time.Duration
	Err  error
	// Empty says that the node had nothing to give, as for votes on a subnet that it does not follow.
	Empty bool
}

// Rehearsal asks a client's first node. Chain must have succeeded.
type Rehearsal struct {
	*Client
	// Ours are the validators of an operator that uses this node. It has told the node of their fee recipients.
	Ours map[tbls.PublicKey]bool
	// OfPools are all validators of that operator's pools, whose preferences gossip brings to any node.
	OfPools map[tbls.PublicKey]bool
	// IsStopped says that this operator does not run, so that a slot of its own will do for want of a stranger's.
	IsStopped bool
	// IsWanted reports whether an address may be the node's default fee recipient.
	IsWanted func(duty.Address) bool

	Trials []Trial
	// Default is whom the node pays when it has been told of nobody. It is nil if the blocks did not show that.
	Default *duty.Address
}

func (r *Rehearsal) try(ctx context.Context, kind duty.Kind, what string, ask func(context.Context) error) Trial {
	ctx, cancel := context.WithTimeout(ctx, r.chain.Load().SlotLength)
	defer cancel()
	began := time.Now()
	err := ask(ctx)
	return Trial{Kind: kind, What: what, Took: time.Since(began), Err: err}
}

func (r *Rehearsal) present() duty.Slot {
	slot, _ := r.chain.Load().SlotAt(time.Now())
	return slot
}

// Run tries the duties of the present fork. That takes two slots as a rule.
func (r *Rehearsal) Run(ctx context.Context) {
	chain := r.chain.Load()
	r.tryLists(ctx)
	r.tryBlocks(ctx)

	vote, _ := r.tryValue(ctx, duty.KindAttestation, "attestation data", chain.Due, duty.Root{}).(duty.Attestation)
	rules := chain.RulesAt(r.present())
	if chain.Aggregates(r.present()) {
		r.tryValue(ctx, duty.KindAggregate, "an aggregate", chain.Due, vote.Root())
	}
	if chain.SyncCommitteeSize > 0 && !rules.HashBased {
		head, _ := r.tryValue(ctx, duty.KindSyncMessage, "the head", chain.Due, duty.Root{}).(duty.SyncMessage)
		r.tryValue(ctx, duty.KindContribution, "a sync contribution", chain.Due, head.Head)
	}
	if rules.Has(duty.KindPayloadAttestation) && !rules.HashBased {
		r.tryValue(ctx, duty.KindPayloadAttestation, "payload attestation data", chain.BlobsDue, duty.Root{})
	}
}

// tryLists asks for the duties of the chain's first validator, and of the head's proposer.
func (r *Rehearsal) tryLists(ctx context.Context) {
	chain, n := r.chain.Load(), r.nodes()[0]
	var sample []FollowedValidator
	r.Trials = append(r.Trials, r.try(ctx, 0, "validators", func(ctx context.Context) error {
		head, err := n.readHeader(ctx, headID)
		if err != nil {
			return err
		}
		accounts, err := r.Accounts(ctx, slices.Compact([]duty.ValidatorIndex{0, head.Proposer}))
		for _, a := range accounts {
			sample = append(sample, FollowedValidator{Index: a.Index, PublicKey: tbls.PublicKey(a.Validator.PublicKey)})
		}
		return err
	}))
	if len(sample) == 0 {
		sample = []FollowedValidator{{}}
	}
	source, epoch := dutySource{r.Client, chain, newValidatorSet(sample)}, chain.EpochOf(r.present())
	for _, id := range NewLists(chain, nil).wanted(epoch) {
		r.Trials = append(r.Trials, r.try(ctx, 0, fmt.Sprintf("%v duties", id.kind), func(ctx context.Context) error {
			_, err := source.fetch(ctx, id, chain.Span(duty.RequestTimeout))
			return err
		}))
	}
	if chain.RulesIn(epoch).SeparatePayload {
		r.Trials = append(r.Trials, r.try(ctx, 0, "staked builders", func(ctx context.Context) error {
			_, err := r.listBuilders(ctx)
			return err
		}))
	}
}

// tryValue asks no sooner than a moment of a slot, and returns nil if it gets no value.
func (r *Rehearsal) tryValue(ctx context.Context, kind duty.Kind, what string, moment func(duty.Slot) time.Time, about duty.Root) (value duty.Value) {
	chain, slot := r.chain.Load(), r.present()
	if time.Until(chain.Start(slot+1)) < chain.Span(duty.HedgeDelay) {
		slot++ // a node may refuse a slot that has passed
	}
	wait.Sleep(ctx, time.Until(moment(slot)))
	q := chain.NewQuery(duty.Duty{Kind: kind, Slot: slot}, duty.ProposerConfig{}, noSignature, about)
	trial := r.try(ctx, kind, what, func(ctx context.Context) error { return r.nodes()[0].checkSyncIn(ctx, slot) }) // as events do
	if trial.Err == nil {
		trial = r.try(ctx, kind, what, func(ctx context.Context) (err error) {
			value, err = r.Fetch(ctx, q)
			return err
		})
	}
	isSum := kind == duty.KindAggregate || kind == duty.KindContribution
	// With no messages of a subnet, Nimbus answers 400, and Grandine and Prysm give a contribution with no bits.
	hasNoMessages := kind == duty.KindContribution && refusedWith(trial.Err, http.StatusBadRequest) || errors.Is(trial.Err, duty.ErrNoMessages)
	if isSum && refusedWith(trial.Err, http.StatusNotFound) || hasNoMessages || errors.Is(trial.Err, duty.ErrNoBlock) {
		trial.Err, trial.Empty = nil, true
	} else if errors.Is(trial.Err, errUntimed) { // the answer was read, and only an operator follows the payloads' arrival
		trial.Err = nil
	}
	r.Trials = append(r.Trials, trial)
	return value
}

func (r *Rehearsal) tryBlocks(ctx context.Context) {
	chain := r.chain.Load()
	var best Trial
	var paid []duty.Address
	for try := 0; try < blockTries && r.Default == nil && ctx.Err() == nil; try++ {
		trial := Trial{Kind: duty.KindProposal, What: "a block"}
		var slot duty.Slot
		var proposer tbls.PublicKey
		slot, proposer, trial.Err = r.strangersSlot(ctx)
		isOurs := errors.Is(trial.Err, errOwnSlots) && r.IsStopped
		if isOurs {
			slot, trial.Err = r.present()+1, nil
		}
		if trial.Err == nil {
			wait.Sleep(ctx, time.Until(chain.Start(slot)))
			trial = r.try(ctx, trial.Kind, trial.What, func(ctx context.Context) error {
				to, err := r.buildBlock(ctx, slot)
				if err == nil {
					paid = append(paid, to)
				}
				return err
			})
		}
		if try == 0 || best.Err != nil && trial.Err == nil {
			best = trial
		}
		if isOurs && trial.Err == nil || errors.Is(trial.Err, ErrNotTried) || errors.Is(trial.Err, context.DeadlineExceeded) {
			break
		}
		if trial.Err != nil {
			continue
		}
		last := paid[len(paid)-1]
		if !chain.RulesAt(slot).SeparatePayload {
			r.Default = &last
		} else if preferred, err := r.hasPreferences(ctx, slot); preferred || err != nil && r.OfPools[proposer] {
			paid = paid[:len(paid)-1]
		} else if err == nil || r.IsWanted(last) || slices.Equal(paid, slices.Repeat([]duty.Address{last}, blockTries)) {
			r.Default = &last
		}
	}
	r.Trials = append(r.Trials, best)
}

// hasPreferences reports whether the node has been told whom to pay in a slot. Not every node says.
func (r *Rehearsal) hasPreferences(ctx context.Context, slot duty.Slot) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, r.chain.Load().Span(duty.RequestTimeout))
	defer cancel()
	known, err := callForData[[]struct{}](ctx, r.nodes()[0], request{path: fmt.Sprint("/eth/v1/beacon/proposer_preferences?slot=", slot)})
	return len(known) > 0, err
}

// strangersSlot returns the next slot whose proposer is not ours, and that proposer if the pools have validators.
func (r *Rehearsal) strangersSlot(ctx context.Context) (_ duty.Slot, proposer tbls.PublicKey, _ error) {
	chain, first := r.chain.Load(), r.present()+1
	for slot := first; slot < first+farthestStranger; slot++ {
		if chain.RulesAt(slot).HashBased {
			return 0, proposer, fmt.Errorf("%w, since under Izar a node builds only with its proposer's secret", ErrNotTried)
		}
		if len(r.Ours)+len(r.OfPools) == 0 {
			return slot, proposer, nil
		}
		if !chain.RulesAt(first - 1).ProposerLookahead {
			wait.Sleep(ctx, time.Until(chain.Start(chain.FirstSlot(chain.EpochOf(slot)))))
		}
		path := dutySource{chain: chain}.pathOf(listID{duty.KindProposal, min(chain.EpochOf(slot), chain.EpochOf(r.present())+1)})
		proposers, err := callForData[[]assignment](ctx, r.nodes()[0], request{path: path})
		if err != nil {
			return 0, proposer, err
		}
		proposer = tbls.PublicKey{}
		if at := slices.IndexFunc(proposers, func(a assignment) bool { return a.Slot == slot }); at >= 0 {
			proposer = proposers[at].PublicKey.padded
		}
		if !r.Ours[proposer] && chain.EpochOf(slot) <= chain.EpochOf(r.present())+1 {
			return slot, proposer, nil
		}
	}
	return 0, proposer, errOwnSlots
}

// blockRequest is a proposer's, with no reveal.
func (r *Rehearsal) blockRequest(q duty.Query, rules *duty.Rules) (request, parser) {
	asked, parse := questionFor(q, rules)
	asked.path += "&skip_randao_verification=" // Lighthouse, Nimbus and Grandine refuse any value
	return asked, parse
}

// buildBlock holds a node's own block to all that a member checks, but for its proposer and whom it pays.
func (r *Rehearsal) buildBlock(ctx context.Context, slot duty.Slot) (paid duty.Address, _ error) {
	chain, n := r.chain.Load(), r.nodes()[0]
	q := chain.NewQuery(duty.Duty{Kind: duty.KindProposal, Slot: slot}, duty.ProposerConfig{}, noSignature, duty.Root{})
	asked, parse := r.blockRequest(q, chain.RulesAt(slot))
	body, header, err := n.call(ctx, asked)
	if err != nil {
		return paid, err
	}
	_, err = parser(func(answer queryAnswer) (duty.Value, error) {
		built, err := parse(answer)
		if err != nil {
			return nil, err
		}
		paid = recipientOf(built)
		return strangersBlock{built, paid}, nil
	}).run(queryAnswer{Query: q, fork: q.Fork, body: body, header: header})
	if err != nil {
		return paid, n.failed(asked, err)
	}
	return paid, nil
}

// strangersBlock fits a query whoever proposes it, and whomever it pays.
type strangersBlock struct {
	duty.Value
	paid duty.Address
}

func (b strangersBlock) Fits(v duty.View) error {
	header, _ := b.Message().(duty.Header)
	v.Proposer, v.FeeRecipient, v.Own = header.Proposer, b.paid, b.Value
	return b.Value.Fits(v)
}

// recipientOf returns zero for a builder's block, which fits no query of a rehearsal.
func recipientOf(built duty.Value) duty.Address {
	switch block := built.(type) {
	case *duty.Block:
		return duty.Address(block.Contents().Block.Body.ExecutionPayload.FeeRecipient)
	case *duty.BidBlock:
		if block.Envelope() != nil {
			envelope, _, _ := block.Envelope().Spec()
			return duty.Address(envelope.Payload.FeeRecipient)
		}
	}
	return duty.Address{}
}

// Probe makes the requests that a coming fork adds. Before its fork a node has no answer to them, so any refusal
// will do but that of the route itself.
func (r *Rehearsal) Probe(ctx context.Context, fork duty.Fork) (trials []Trial) {
	chain, slot := r.chain.Load(), r.present()
	if chain.RulesAt(slot).SeparatePayload || !fork.Rules().SeparatePayload {
		return nil
	}
	// A node has its state for the present slot at hand, and would have to work out one for the fork's.
	block, _ := r.blockRequest(duty.Query{Kind: duty.KindProposal, Slot: slot, RandaoReveal: noSignature, Fork: duty.Gloas}, fork.Rules())
	vote, _ := questionFor(duty.Query{Kind: duty.KindPayloadAttestation, Slot: slot}, fork.Rules())
	source, epoch := dutySource{chain: chain}, chain.EpochOf(slot)
	type probe struct {
		what string
		request
	}
	probes := []probe{
		{"a block", block},
		{"payload attestation data", vote},
		{"payload attestation duties", request{path: source.pathOf(listID{duty.KindPayloadAttestation, epoch}), body: encode([]string{"0"})}},
		{"proposal duties", request{path: dutiesPath(2, duty.KindProposal, epoch)}},
		{"staked builders", buildersRequest()},
		{"the head's block", request{path: blocksPath + "/" + headID, limit: maxBlockAnswer}},
	}
	for _, path := range postsUnder(fork.Rules()) {
		if !slices.Contains(postsUnder(chain.RulesAt(slot)), path) {
			probes = append(probes, probe{path, request{path: path, fork: fork.Name, body: []byte("0")}})
		}
	}
	for _, probe := range probes {
		trials = append(trials, r.try(ctx, 0, probe.what, func(ctx context.Context) error {
			n := r.nodes()[0]
			_, _, err := n.call(ctx, probe.request)
			switch refused, answered := errors.AsType[*refusal](err); {
			case !answered:
				return err
			case refused.status == http.StatusNotFound && probe.what == probe.path:
				return n.failed(probe.request, ErrNoRouteYet)
			case slices.Contains([]int{http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented}, refused.status):
				return n.failed(probe.request, ErrNoRoute)
			case slices.Contains(proxyStatuses, refused.status):
				return err
			}
			return nil
		}))
	}
	return trials
}

// CheckFork returns an error unless the node has scheduled a fork.
func (r *Rehearsal) CheckFork(fork duty.Fork) error {
	n := r.nodes()[0]
	if n.snapshot().forkAt(r.chain.Load(), fork.Epoch).Version != fork.Version {
		return fmt.Errorf("beacon node %s has not scheduled %s for epoch %d", n.name, fork.Name, fork.Epoch)
	}
	return nil
}

// ProbeBuilder asks a builder whether it is well, which takes no auth. No error shows a secret of its URL.
func ProbeBuilder(ctx context.Context, seams Seams, url string) (name string, _ error) {
	url, _, _ = strings.Cut(url, "#") // a pool must not name a file of headers on this machine
	at, err := parseAddress(url)
	if err != nil {
		return "", err
	}
	builder := newNode(0, at, &Client{seams: seams})
	defer builder.http.CloseIdleConnections()
	a, err := builder.open(ctx, request{path: "/eth/v1/builder/status"})
	if err != nil {
		return at.name, errors.Unwrap(err) // which calls it a beacon node
	}
	a.close()
	return at.name, nil
}
