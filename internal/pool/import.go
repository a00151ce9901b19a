package pool

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/ceremony"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/parley"
	"github.com/splitkey/splitkey/internal/slashing"
)

// Whole is a validator key that the staker holds, and all that it has signed.
type Whole struct {
	Secret  *bls.SecretKey
	History slashing.Floor
}

// Import splits keys on this machine, and seats them on committees of a size. They sign from the first epoch on, or if that
// is zero, as soon as the operators can have watched the chain for them. For a key that an operator has seen
// running elsewhere, to import it again starts the watch afresh.
func (p *Pool) Import(ctx context.Context, keys []Whole, size int, first duty.Epoch, w Wish) (*Outcome, error) {
	now, err := p.now(ctx)
	if err != nil {
		return nil, err
	}
	standings := map[bls.PublicKey]Standing{}
	for _, s := range p.clearTheWay(ctx, keys) {
		standings[s.PublicKey] = s
	}
	known := map[deed.Digest]*entry{}
	for _, e := range p.book.Validators {
		known[e.ticket()] = e
	}
	var jobs, unplanned []*job
	var sizes []int
	listed, asked := map[bls.PublicKey]bool{}, map[*job]slashing.Floor{}
	for _, key := range keys {
		public := key.Secret.PublicKey()
		if listed[public] {
			return nil, fmt.Errorf("the key %v is given twice", public)
		}
		listed[public] = true
		j := &job{entry: known[ceremony.ImportTicket(public)], secret: key.Secret}
		if j.floor, err = importFloor(now, key.History, first); err != nil {
			return nil, fmt.Errorf("validator %v: %w", public, err)
		}
		asked[j] = key.History.Max(slashing.Floor{Target: first})
		if jobs = append(jobs, j); j.entry == nil {
			unplanned, sizes = append(unplanned, j), append(sizes, size)
		}
	}
	if err := p.planImports(unplanned, sizes, w); err != nil {
		return nil, err
	}
	for _, j := range jobs {
		// One whose shares were lost before it was in force is dealt again, but never to others: a threshold might yet turn up.
		if c := j.Certificate; c != nil && !j.InForce && c.Generation == 0 && len(standings[c.PublicKey].Shareless) > c.Members.F() {
			j.Plan, j.Certificate = &planned{c.Terms, c.Ticket, c.Members.IDs()}, nil
		}
		if j.Plan != nil {
			j.members = j.Plan.Members
		} else {
			p.renew(j, standings[j.Certificate.PublicKey], asked[j])
		}
	}
	return p.run(ctx, jobs)
}

// clearTheWay has operators drop their shares of any earlier attempt at these keys of which the book has no certificate, and only
// then catches up. Each such share is thus either gone or found, and none is left for a certificate that turns up later.
func (p *Pool) clearTheWay(ctx context.Context, keys []Whole) []Standing {
	uncertified := map[bls.PublicKey]bool{}
	for _, key := range keys {
		uncertified[key.Secret.PublicKey()] = true
	}
	t := p.newTalk(ctx)
	defer t.end()
	rolls := t.rollCall()
	t.adopt(t.census(rolls))
	for _, c := range p.Validators() {
		delete(uncertified, c.PublicKey)
	}
	canvass(t, parley.Discard, rolls, func(r *roll, ask asker[deed.Digest, parley.None]) {
		for _, held := range r.keys {
			if uncertified[held.PublicKey] {
				ask(r.id, ceremony.ImportTicket(held.PublicKey), func(parley.None, error) {})
			}
		}
	})
	return t.catchUp()
}

func (p *Pool) planImports(jobs []*job, sizes []int, w Wish) (err error) {
	var committees [][]cluster.OperatorID
	if len(jobs) > 0 {
		committees, err = p.Seat(sizes)
	}
	entries := make([]*entry, len(committees))
	for i := 0; i < len(committees) && err == nil; i++ {
		entries[i], err = p.plan(p.termsFor(w), ceremony.ImportTicket(jobs[i].secret.PublicKey()), committees[i])
		jobs[i].entry = entries[i]
	}
	if err != nil {
		return err
	}
	p.book.Validators = append(p.book.Validators, entries...)
	return p.save()
}

// mostLead is how many epochs ahead an import may begin: some nine days. Its floor never comes down again.
const mostLead = 2000

// importFloor leaves the watch its epochs, after the present one and after all of the history.
func importFloor(now moment, history slashing.Floor, first duty.Epoch) (slashing.Floor, error) {
	var earliest duty.Epoch
	if now.begun || history != (slashing.Floor{}) {
		earliest = max(now.epoch()+1, history.Target, now.EpochOf(history.Slot)) + ledger.WatchEpochs
	}
	if first == 0 {
		first = earliest
	}
	if first < earliest {
		return history, fmt.Errorf("its first epoch can be %d at the earliest: the operators must see it quiet for %d epochs", earliest, ledger.WatchEpochs)
	}
	if last := now.epoch() + mostLead; first > last || history.Source > last {
		return history, fmt.Errorf("it would wait until epoch %d, and this is epoch %d: check the history and --first-epoch", max(first, history.Source), now.epoch())
	}
	// The history may be older than the key's last vote, whose source was at most the one that is justified now.
	return history.Max(slashing.Floor{Source: now.justified, Target: first, Slot: now.FirstSlot(first)}), nil
}

// renew gives a later floor to an imported key that does not sign yet, if a member has seen it live or the staker asks for one.
func (p *Pool) renew(j *job, s Standing, asked slashing.Floor) {
	c := j.Certificate
	switch higher := c.Floor.Max(asked) != c.Floor; {
	case !higher && len(s.SeenLive) == 0:
	case c.Generation == 0 && s.Signing+len(s.Silent) <= c.Members.F():
		p.issue(j, *c)
	default:
		j.err = errors.New("some members do not answer, or sign already, and those take no later start; if the key still runs elsewhere, stop that at once")
	}
}
