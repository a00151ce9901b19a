package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// ceremonyTime is how long a ceremony's mandate counts. A large pool's last ceremonies begin weeks after its first.
const ceremonyTime = 30 * 24 * time.Hour

// CeremonyOptions are the terms of new leanXMSS keys.
type CeremonyOptions struct {
	Leaves          uint32 // zero is mandate.UsualLeaves
	Width           uint16 // as in txmss.Layout. Zero has defaultWidth choose
	AcceptUnaudited bool
}

// defaultWidth is 1 on a public network. On any other, the validators that get keys now may be all that propose under Izar.
func (p *Pool) defaultWidth(validators int) uint16 {
	if _, isPublic := p.Definition().Network.Known(); isPublic {
		return 1
	}
	return txmss.WidthFor(txmss.PeriodEpochs * float64(p.Definition().ChainSpec.SlotsPerEpoch) / float64(validators))
}

// MakeIzarKeys has the guardian mandate, and the members make, a leanXMSS key for each of these validators. It keeps each
// key and its table in the folder, where izarkeys.Load finds them. It takes no record and no gas, and it needs the guardian
// only if a member has yet to begin.
func (p *Pool) MakeIzarKeys(ctx context.Context, keys []tbls.PublicKey, options CeremonyOptions) (*report.Outcome, error) {
	maker, validators, err := p.beginCeremonies(ctx, keys)
	if err != nil {
		return nil, err
	}
	terms := &mandate.Ceremony{
		Leaves: cmp.Or(options.Leaves, mandate.UsualLeaves), Width: cmp.Or(options.Width, p.defaultWidth(len(validators))),
		AcceptsUnaudited: options.AcceptUnaudited,
		HotKey:           mandate.Ed25519(p.State().HotKey.Key), Until: mandate.MomentOf(time.Now().Add(ceremonyTime)),
	}
	for _, v := range validators {
		terms.Validators = append(terms.Validators, v.Named())
	}
	if terms.ChainID, err = p.Execution.ChainID(ctx); err != nil {
		return nil, err
	}
	if err := poolstate.CheckCeremonyTerms(p.Definition().Network, terms); err != nil {
		return nil, err
	}
	return p.makeKeys(ctx, maker, izarkeys.Request{Validators: validators, Terms: terms, Mandates: func() ([]mandate.Mandate, error) {
		file, err := p.draft(mandate.Order{Ceremony: terms})
		if err != nil {
			return nil, err
		}
		return file.Mandates, nil
	}})
}

// MakeMandatedIzarKeys is MakeIzarKeys with one draft's mandates, which were signed on other machines.
func (p *Pool) MakeMandatedIzarKeys(ctx context.Context, mandates []mandate.Mandate) (*report.Outcome, error) {
	var keys []tbls.PublicKey
	for _, m := range mandates {
		if first := mandates[0].Ceremony; m.Ceremony == nil || m.Ceremony.Leaves != first.Leaves || m.Ceremony.ChainID != first.ChainID {
			return nil, errors.New("the mandates do not all order ceremonies on the same terms")
		}
		for _, named := range m.Ceremony.Validators {
			keys = append(keys, named.Key.BLS)
		}
	}
	maker, validators, err := p.beginCeremonies(ctx, keys)
	for i := range mandates {
		err = cmp.Or(err, p.State().CheckCeremony(&mandates[i], time.Now()))
	}
	if err != nil {
		return nil, err
	}
	return p.makeKeys(ctx, maker, izarkeys.Request{
		Validators: validators, Terms: mandates[0].Ceremony, Mandates: func() ([]mandate.Mandate, error) { return mandates, nil },
	})
}

// makeKeys begins no ceremony whose key could not sign at the fork, since a validator's key is never replaced.
// It still collects the keys that exist.
func (p *Pool) makeKeys(ctx context.Context, maker izarkeys.Pool, request izarkeys.Request) (*report.Outcome, error) {
	request.Barred = map[tbls.PublicKey]error{}
	seats := p.askSeats(ctx, request.Validators)
	for _, v := range request.Validators {
		if standing := survey.EvidenceOf(v, seats[v.PublicKey]).Standing(0, false); standing.IsBarred() {
			request.Barred[v.PublicKey] = standing.Err()
		}
	}
	mandates := request.Mandates
	request.Mandates = func() ([]mandate.Mandate, error) {
		if err := p.checkOutlastsFork(ctx, request.Terms); err != nil {
			return nil, err
		}
		return mandates()
	}
	return maker.Make(ctx, request)
}

func (p *Pool) checkOutlastsFork(ctx context.Context, terms *mandate.Ceremony) error {
	chain, err := p.presentChain(ctx)
	if err != nil {
		return fmt.Errorf("we cannot tell whether the keys would last until Izar: %w", err)
	}
	key := survey.Evidence{XMSSEnd: p.State().EpochAt(time.Now()) + duty.Epoch(terms.Epochs())}
	if fork := requests.ForkEpoch(chain, duty.Izar); fork != requests.Undated && key.Standing(fork, true) == survey.Spent {
		return fmt.Errorf("the keys would run out in epoch %d, and Izar comes in epoch %d. A validator's key is never replaced, "+
			"so none was begun: raise --leaves, lower --width, or wait", key.XMSSEnd, fork)
	}
	return nil
}

// AbandonCeremonies has these validators' members erase their unfinished ceremonies. It never touches a certified key.
// Members that have signed a certificate erase only after a resharing, so it refreshes such validators.
func (p *Pool) AbandonCeremonies(ctx context.Context, keys []tbls.PublicKey) (*report.Outcome, error) {
	outcome := new(report.Outcome)
	pledged, err := p.abandon(ctx, keys, outcome)
	if err != nil || len(pledged) == 0 {
		return outcome, err
	}
	if refreshed, err := p.Refresh(ctx, pledged); err != nil || refreshed.Err() != nil {
		return outcome, fmt.Errorf("the members of %d validators have signed a certificate, so those must be refreshed before "+
			"this is run again: %w", len(pledged), cmp.Or(err, fmt.Errorf("%v", refreshed)))
	}
	pledged, err = p.abandon(ctx, pledged, outcome)
	for range pledged {
		outcome.Add(izarkeys.ErrPledged, nil, nil)
	}
	return outcome, err
}

// abandon returns the validators that need a resharing first, and adds the others to an outcome.
func (p *Pool) abandon(ctx context.Context, keys []tbls.PublicKey, outcome *report.Outcome) (pledged []tbls.PublicKey, _ error) {
	maker, validators, err := p.beginCeremonies(ctx, keys)
	if err != nil {
		return nil, err
	}
	for i := 0; i < len(validators) && ctx.Err() == nil; i++ {
		p.Progress("abandoning", i, len(validators))
		switch err := maker.Abandon(ctx, validators[i]); {
		case errors.Is(err, izarkeys.ErrPledged):
			pledged = append(pledged, validators[i].PublicKey)
		case !errors.Is(err, izarkeys.ErrNoCeremony):
			outcome.Add(err, nil, nil)
		}
	}
	return pledged, ctx.Err()
}

func (p *Pool) beginCeremonies(ctx context.Context, keys []tbls.PublicKey) (none izarkeys.Pool, _ []*validator, _ error) {
	if len(keys) == 0 {
		return none, nil, errors.New("no validator is named")
	}
	c := p.newCommand(ctx)
	if err := cmp.Or(c.read(), p.CheckHotKey()); err != nil {
		return none, nil, err
	}
	if !p.State().Opened {
		return none, nil, poolstate.ErrLaneClosed
	}
	validators, err := planner.Find(p.State().InOrder(), keys)
	return izarkeys.Pool{Dir: p.folder.Path(""), Caller: p.Caller(), Progress: p.Progress, ReadLog: func() *poolstate.State {
		_ = c.sync(ctx) // a ceremony takes hours, and must outlast a failure of our node
		return p.State()
	}}, validators, err
}
