package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
	if err := p.beginExiting(ctx); err != nil {
		return nil, nil, err
	}
	validators, err := p.findExitable(keys)
	if err != nil {
		return nil, nil, err
	}
	var order poollog.Order
	for _, v := range validators {
		order.Exit = append(order.Exit, v.PublicKey)
	}
	mandates, err := p.draftExits(order)
	if err != nil {
		return nil, nil, err
	}
	return p.signExits(ctx, validators, mandates)
}

// How long an exit's mandate counts. Until then, a thief of the same hot key could use it too.
const (
	exitTime        = time.Hour
	offlineExitTime = 7 * 24 * time.Hour // the guardian's holders have yet to sign
)

// draftExits is draft for an order to exit.
func (p *Pool) draftExits(order poollog.Order) ([]poollog.Mandate, error) {
	mandates, err := poollog.Draft(p.State(), order)
	if err != nil || len(mandates) == 0 {
		return nil, err
	}
	until := time.Now().Add(exitTime)
	if !p.HasQuorum() {
		until = time.Now().Add(offlineExitTime)
	}
	for i := range mandates {
		mandates[i].LimitExit(p.log.HotKey().Key, until)
	}
	return mandates, p.sign(mandates)
}

// SignMandatedExits is SignExits with mandates that were signed on other machines, and must cover the keys.
func (p *Pool) SignMandatedExits(
	ctx context.Context, keys []tbls.PublicKey, mandates []poollog.Mandate,
) ([]Exit, *Outcome, error) {
	if err := p.beginExiting(ctx); err != nil {
		return nil, nil, err
	}
	for i := range mandates {
		limits := mandates[i].CheckExitLimits(p.log.HotKey().Key, time.Now())
		if err := cmp.Or(p.State().CheckExit(&mandates[i]), limits); err != nil {
			return nil, nil, err
		}
	}
	validators, err := p.findExitable(keys)
	if err != nil {
		return nil, nil, err
	}
	return p.signExits(ctx, validators, mandates)
}

// beginExiting needs no witness. It spreads the log, since a member with an old copy knows neither the present hot key
// nor the present guardian.
func (p *Pool) beginExiting(ctx context.Context) error {
	if err := p.ReadLog(ctx); err != nil {
		return err
	}
	if err := p.CheckHotKey(); err != nil {
		return err
	}
	p.writer.Spread(ctx)
	return p.survey(ctx, p.exitable())
}

// exitable has the freed validators too. A thief of the guardian's keys can free one that is active, and its members then
// keep their shares.
func (p *Pool) exitable() []*validator { return slices.Concat(p.validators(), p.freed()) }

// findExitable is find for an exit. It also finds a given-up key that is named, which only the chain may show as funded.
func (p *Pool) findExitable(keys []tbls.PublicKey) ([]*validator, error) {
	named := filter(p.givenUp(), func(v *validator) bool { return !p.mayBeFunded(v) && slices.Contains(keys, v.PublicKey) })
	return p.findAmong(slices.Concat(p.exitable(), named), keys)
}

// exiting is one validator whose members are asked for an exit.
type exiting struct {
	*job
	exit     Exit
	untried  []*manifest.Certificate // the sharings whose members have not been asked yet
	partials [][]byte                // by place
}

func (p *Pool) signExits(
	ctx context.Context, validators []*validator, mandates []poollog.Mandate,
) ([]Exit, *Outcome, error) {
	now, err := p.now(ctx)
	if err != nil {
		return nil, nil, err
	}
	onChain, err := p.Beacon.Validators(ctx, keysOf(validators))
	if err != nil {
		return nil, nil, fmt.Errorf("the beacon node: %w", err)
	}
	var jobs []*job
	var all []*exiting
	for _, v := range validators {
		j := &job{ticket: v.Ticket}
		certificates := p.certificatesForExit(v)
		jobs = append(jobs, j)
		state, known := onChain[v.PublicKey]
		switch {
		case !known:
			j.err = errors.New("the chain does not know it yet")
		case len(certificates) == 0:
			j.err = errors.New("no member that answers has a certificate of it")
		default:
			e := &exiting{job: j, untried: certificates}
			e.exit.Message.Epoch = now.epoch()
			e.exit.Message.Index = state.Index
			all = append(all, e)
		}
	}

	p.Progress("signing", 0, len(jobs))
	conns := p.newConnections(ctx)
	defer conns.closeAll()
	for open := all; len(open) > 0; {
		conns.tryNextSharings(open, mandates, now.Chain)
		open = filter(open, func(e *exiting) bool { return e.err != nil && len(e.untried) > 0 })
	}
	var exits []Exit
	for _, e := range all {
		if e.err == nil {
			exits = append(exits, e.exit)
		}
	}
	outcome, err := p.summarise(jobs)
	return exits, outcome, err
}

// certificatesForExit returns each certificate whose members say that they hold enough shares, the newest first.
// One may lie, and the former members keep their shares until every new member has proved its own.
func (p *Pool) certificatesForExit(v *validator) (held []*manifest.Certificate) {
	for generation := range slices.Backward(v.Generations) {
		for _, s := range sharingsOf(v, uint32(generation)) {
			holders, _ := p.countHolders(s)
			if c := p.certificateOf(s); c != nil && holders >= s.threshold() {
				held = append(held, c)
			}
		}
	}
	if c := p.current(v); c != nil && len(held) == 0 {
		held = append(held, c) // so that the outcome names the members that fail
	}
	return held
}

// tryNextSharings asks the members of each validator's next untried sharing for the exit.
func (conns *connections) tryNextSharings(all []*exiting, mandates []poollog.Mandate, chain *duty.Chain) {
	for _, e := range all {
		e.certificate = e.untried[0]
		e.untried = e.untried[1:]
		e.partials = make([][]byte, len(e.certificate.Members))
	}
	conns.showExits(all, mandates)
	askAll(conns, keyapi.Exit, all, (*exiting).askMembers)
	fanout.Cores(len(all), func(i int) {
		e := all[i]
		e.exit.Signature, e.err = e.combine(chain.ExitRoot(e.exit.Message.Epoch, e.exit.Message.Index), e.partials)
	})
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
