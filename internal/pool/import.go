package pool

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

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
	all, holders, doubt := p.clearTheWay(ctx, keys)
	standings := map[bls.PublicKey]Standing{}
	for _, s := range all {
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
	if doubt != nil && !p.FirstTime && slices.ContainsFunc(jobs, func(j *job) bool { return j.entry == nil || j.Plan != nil }) {
		return nil, doubt
	}
	if err := p.planImports(unplanned, sizes, w); err != nil {
		return nil, err
	}
	for _, j := range jobs {
		switch c := j.Certificate; {
		case c == nil:
			j.members = j.Plan.Members
		case c.Generation == 0 && len(standings[c.PublicKey].Shareless) > c.Members.F():
			// Its shares were lost. It is dealt again, but never to others, and its certificate stays until then: a threshold might yet turn up.
			j.members, j.floor = c.Members.IDs(), j.floor.Max(c.Floor)
			if slices.ContainsFunc(holders[c.PublicKey], func(id cluster.OperatorID) bool { return c.Members.Place(id) < 0 }) {
				j.err = errors.New("its members have lost their shares, and other operators hold some: a copy of this pool has imported it too")
			} else if !p.FirstTime {
				j.err = doubt
			}
		default:
			p.renew(j, standings[c.PublicKey], asked[j])
		}
	}
	return p.run(ctx, jobs)
}

// clearTheWay has operators drop their shares of any earlier attempt at these keys of which the book has no certificate, and only
// then catches up. Each such share is thus either gone or found, and none is left for a certificate that turns up later.
// It is in doubt if two operators were not heard out: with one liar, they could be the threshold of an earlier committee.
func (p *Pool) clearTheWay(ctx context.Context, keys []Whole) (_ []Standing, holders map[bls.PublicKey][]cluster.OperatorID, doubt error) {
	uncertified := map[bls.PublicKey]bool{}
	for _, key := range keys {
		uncertified[key.Secret.PublicKey()] = true
	}
	t := p.newTalk(ctx)
	defer t.end()
	t.thorough = true
	rolls := t.takeCensus()
	for _, c := range p.Validators() {
		delete(uncertified, c.PublicKey)
	}
	canvass(t, parley.Discard, rolls, func(r *roll, ask asker[deed.Digest, parley.None]) {
		for _, held := range r.keys {
			if uncertified[held.PublicKey] {
				ask(r.id, ceremony.ImportTicket(held.PublicKey), func(_ parley.None, err error) { r.partial = r.partial || err != nil })
			}
		}
	})
	standings := t.catchUp()
	var unheard []string
	holders = map[bls.PublicKey][]cluster.OperatorID{}
	for _, r := range rolls {
		for _, held := range r.keys {
			holders[held.PublicKey] = append(holders[held.PublicKey], r.id)
		}
		if r.partial || !t.reachable(r.id) {
			unheard = append(unheard, p.book.Operators[r.id].Name)
		}
	}
	if slices.Sort(unheard); len(unheard) > 1 {
		doubt = fmt.Errorf("%d operators do not answer, or hold more than their cards allow (%.200s), so we cannot rule out that they have these keys already, "+
			"which would get them slashed. If no copy of this pool has ever begun to import them, say so with --first-time", len(unheard), strings.Join(unheard, ", "))
	}
	return standings, holders, doubt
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
