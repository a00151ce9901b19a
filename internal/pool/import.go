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
	for _, s := range p.catchUp(ctx) {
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
		if j.Plan != nil {
			j.members = j.Plan.Members
		} else {
			p.renew(j, standings[j.Certificate.PublicKey], asked[j])
		}
	}
	return p.run(ctx, jobs)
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
	case higher:
		j.err = errors.New("its members may sign already, and then take no later history; if the key still runs elsewhere, stop that at once")
	}
}
