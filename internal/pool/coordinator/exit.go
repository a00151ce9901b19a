package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Exit is the Beacon API's SignedVoluntaryExit. An exit never expires, and whoever has it can send it.
type Exit struct {
	Message struct {
		Epoch duty.Epoch          `json:"epoch,string"`
		Index duty.ValidatorIndex `json:"validator_index,string"`
	} `json:"message"`
	Signature tbls.Signature `json:"signature"`
}

// SignExits has the guardian mandate, and the members sign, an exit for each of these validators, or for all if keys
// is empty. The exits are valid from the current epoch. SignExits does not send them.
// An exit takes no entry in the log, so it needs no witness.
func (p *Pool) SignExits(ctx context.Context, keys []tbls.PublicKey) ([]Exit, *Outcome, error) {
	if err := p.look(ctx); err != nil {
		return nil, nil, err
	}
	validators, err := p.find(keys)
	if err != nil {
		return nil, nil, err
	}
	var order poollog.Order
	for _, v := range validators {
		order.Exit = append(order.Exit, v.PublicKey)
	}
	mandates, err := p.draft(order)
	if err != nil {
		return nil, nil, err
	}
	return p.signExits(ctx, validators, mandates)
}

// SignMandatedExits is SignExits with mandates that were signed on other machines, and must cover the keys.
func (p *Pool) SignMandatedExits(
	ctx context.Context, keys []tbls.PublicKey, mandates []poollog.Mandate,
) ([]Exit, *Outcome, error) {
	if err := p.look(ctx); err != nil {
		return nil, nil, err
	}
	poollog.SignAll(mandates, p.guardians...)
	for i := range mandates {
		if err := p.State().CheckExit(&mandates[i]); err != nil {
			return nil, nil, err
		}
	}
	validators, err := p.find(keys)
	if err != nil {
		return nil, nil, err
	}
	return p.signExits(ctx, validators, mandates)
}

// exiting is one validator whose members are asked for an exit.
type exiting struct {
	*job
	exit     Exit
	partials [][]byte // by place
}

func (p *Pool) signExits(
	ctx context.Context, validators []*validator, mandates []poollog.Mandate,
) ([]Exit, *Outcome, error) {
	now, err := p.now(ctx)
	if err != nil {
		return nil, nil, err
	}
	keys := make([]tbls.PublicKey, len(validators))
	for i, v := range validators {
		keys[i] = v.PublicKey
	}
	onChain, err := p.Beacon.Validators(ctx, keys)
	if err != nil {
		return nil, nil, fmt.Errorf("the beacon node: %w", err)
	}
	var jobs []*job
	var all []*exiting
	for _, v := range validators {
		j := &job{ticket: v.Ticket, certificate: p.certificateForExit(v)}
		jobs = append(jobs, j)
		state, known := onChain[v.PublicKey]
		switch {
		case !known:
			j.err = errors.New("the chain does not know it yet")
		case j.certificate == nil:
			j.err = errors.New("no member that answers has a certificate of it")
		default:
			e := &exiting{job: j, partials: make([][]byte, len(j.certificate.Members))}
			e.exit.Message.Epoch = now.epoch()
			e.exit.Message.Index = state.Index
			all = append(all, e)
		}
	}

	p.Progress("signing", 0, len(jobs))
	conns := p.newConnections(ctx)
	defer conns.closeAll()
	conns.showExits(all, mandates)
	askAll(conns, keyapi.Exit, all, (*exiting).askMembers)
	fanout.Cores(len(all), func(i int) {
		e := all[i]
		e.exit.Signature, e.err = e.combine(now.ExitRoot(e.exit.Message.Epoch, e.exit.Message.Index), e.partials)
	})
	var exits []Exit
	for _, e := range all {
		if e.err == nil {
			exits = append(exits, e.exit)
		}
	}
	outcome, err := p.summarise(jobs)
	return exits, outcome, err
}

// certificateForExit returns the newest certificate whose members hold enough shares.
// That need not be the current one: if a resharing's new shares are lost, the former members have kept theirs.
func (p *Pool) certificateForExit(v *validator) *manifest.Certificate {
	for generation := range slices.Backward(v.Generations) {
		if c := p.heldCertificate(v, uint32(generation)); c != nil {
			return c
		}
	}
	return p.current(v)
}

// showExits shows each member the mandates for its validators.
func (conns *connections) showExits(all []*exiting, mandates []poollog.Mandate) {
	members := map[tbls.PublicKey][]cluster.OperatorID{}
	for _, e := range all {
		members[e.certificate.PublicKey] = e.certificate.Members.IDs()
	}
	askAll(conns, keyapi.ShowExits, mandates, func(mandate poollog.Mandate, ask asker[poollog.Mandate, keyapi.None]) {
		var ids []cluster.OperatorID
		for _, key := range mandate.Exit {
			ids = cluster.Union(ids, members[key])
		}
		for _, id := range ids {
			ask(id, mandate, ignore) // a member that refuses the mandate refuses its exits too
		}
	})
}

func (e *exiting) askMembers(ask asker[keyapi.ExitOrder, keyapi.ExitPartial]) {
	c := e.certificate
	order := keyapi.ExitOrder{
		PublicKey:  c.PublicKey,
		Generation: c.Generation,
		Sharing:    c.Digest(),
		Index:      e.exit.Message.Index,
		Epoch:      e.exit.Message.Epoch,
	}
	for place, m := range c.Members {
		ask(m.ID, order, func(partial keyapi.ExitPartial, err error) {
			e.partials[place] = partial
			if err != nil {
				e.blame(m.ID, err)
			}
		})
	}
}
