package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// WholeKey is a validator key that the staker holds, and all that it has signed.
type WholeKey struct {
	Secret  *tbls.SecretKey
	History duty.Watermark
}

// Import splits keys on this machine, and seats them on committees of a size. They sign from the first epoch on, or if that
// is zero, as soon as the operators can have watched the chain for them. For a key that an operator has seen
// running elsewhere, to import it again starts the watch afresh.
func (p *Pool) Import(ctx context.Context, keys []WholeKey, size int, first duty.Epoch, w ValidatorOptions) (*Outcome, error) {
	now, err := p.now(ctx)
	if err != nil {
		return nil, err
	}
	found := p.clearTheWay(ctx, keys)
	jobs, err := p.importJobs(keys, now, first)
	if err != nil {
		return nil, err
	}
	uncertified := func(j *job) bool { return j.entry == nil || onlyPlanned(j.entry) }
	if found.doubt != nil && slices.ContainsFunc(jobs, uncertified) {
		return nil, found.doubt
	}
	if err := p.planImports(filter(jobs, func(j *job) bool { return j.entry == nil }), size, w); err != nil {
		return nil, err
	}
	for i, j := range jobs {
		switch c := j.Certificate; {
		case c == nil:
			j.members = j.Plan.Members
		case sharesLost(c, found.summaries[c.PublicKey]):
			j.dealAgain(found)
		default:
			p.renew(j, found.summaries[c.PublicKey], keys[i].History.Max(duty.Watermark{Target: first}))
		}
	}
	return p.run(ctx, jobs)
}

// findings is what the operators have said before an import.
type findings struct {
	summaries map[tbls.PublicKey]ValidatorSummary
	holders   map[tbls.PublicKey][]cluster.OperatorID // who listed a share, before any was dropped
	doubt     error                                   // why no key may be dealt: it may have a committee that we did not hear of
}

// clearTheWay has operators drop their shares of any earlier attempt at these keys of which the book has no certificate, and only
// then catches up. Each such share is thus either gone or found, and none is left for a certificate that turns up later.
func (p *Pool) clearTheWay(ctx context.Context, keys []WholeKey) findings {
	t := p.newTalk(ctx)
	defer t.end()
	t.askRetired = true
	lists := t.takeInventory()
	t.dropUncertified(keys, lists)
	found := findings{summaries: map[tbls.PublicKey]ValidatorSummary{}, holders: map[tbls.PublicKey][]cluster.OperatorID{}}
	for _, s := range t.catchUp() {
		found.summaries[s.PublicKey] = s
	}
	for _, l := range lists {
		for _, listed := range l.keys {
			found.holders[listed.PublicKey] = append(found.holders[listed.PublicKey], l.operator)
		}
	}
	found.doubt = t.doubt(lists) // last, so that a connection that failed at any step counts
	return found
}

// dropUncertified has each operator drop what it lists of those keys that the book has no certificate of.
// If it does not confirm that, its list counts as incomplete.
func (t *talk) dropUncertified(keys []WholeKey, lists []*keyList) {
	uncertified := map[tbls.PublicKey]bool{}
	for _, key := range keys {
		uncertified[key.Secret.PublicKey()] = true
	}
	for _, c := range t.Validators() {
		delete(uncertified, c.PublicKey)
	}
	canvass(t, keyapi.Discard, lists, func(l *keyList, ask asker[manifest.Digest, keyapi.None]) {
		for _, listed := range l.keys {
			if uncertified[listed.PublicKey] {
				ask(l.operator, dkg.ImportTicket(listed.PublicKey), func(_ keyapi.None, err error) { l.incomplete = l.incomplete || err != nil })
			}
		}
	})
}

// doubt returns an error if two operators were not heard out: with one liar, they could be the threshold of an earlier
// committee. Only the staker's word that there never was one lifts it.
func (t *talk) doubt(lists []*keyList) error {
	var unheard []string
	for _, l := range lists {
		if l.incomplete || !t.reachable(l.operator) {
			unheard = append(unheard, t.registry.Operators[l.operator].Name)
		}
	}
	if len(unheard) < 2 || t.FirstTime {
		return nil
	}
	slices.Sort(unheard)
	return fmt.Errorf("%d operators do not answer, or hold more than their cards allow (%.200s), so we cannot rule out that they have these keys already, "+
		"which would get them slashed. If no copy of this pool has ever begun to import them, say so with --first-time", len(unheard), strings.Join(unheard, ", "))
}

// importJobs returns a job for each key, in their order. That of a key which the book lacks has no entry yet.
func (p *Pool) importJobs(keys []WholeKey, now moment, first duty.Epoch) (jobs []*job, _ error) {
	byTicket := map[manifest.Digest]*entry{}
	for _, e := range p.registry.Validators {
		byTicket[e.ticket()] = e
	}
	given := map[tbls.PublicKey]bool{}
	for _, key := range keys {
		public := key.Secret.PublicKey()
		if given[public] {
			return nil, fmt.Errorf("the key %v is given twice", public)
		}
		given[public] = true
		watermark, err := importWatermark(now, key.History, first)
		if err != nil {
			return nil, fmt.Errorf("validator %v: %w", public, err)
		}
		jobs = append(jobs, &job{entry: byTicket[dkg.ImportTicket(public)], secret: key.Secret, watermark: watermark})
	}
	return jobs, nil
}

// planImports gives each job a committee and an entry, all or none, and saves the book.
func (p *Pool) planImports(jobs []*job, size int, w ValidatorOptions) error {
	committees, err := p.Seat(slices.Repeat([]int{size}, len(jobs)))
	if err != nil {
		return err
	}
	var entries []*entry
	for i, j := range jobs {
		if j.entry, err = p.plan(p.parametersFor(w), dkg.ImportTicket(j.secret.PublicKey()), committees[i]); err != nil {
			return err
		}
		entries = append(entries, j.entry)
	}
	p.registry.Validators = append(p.registry.Validators, entries...)
	return p.save()
}

// dealAgain is for an import whose shares were lost. It is never dealt to other members,
// and its certificate stays until it has a new one: a threshold of the old shares might yet turn up.
func (j *job) dealAgain(found findings) {
	c := j.Certificate
	j.members, j.watermark = c.Members.IDs(), j.watermark.Max(c.LowWatermark)
	outsider := func(id cluster.OperatorID) bool { return !c.Members.Has(id) }
	if slices.ContainsFunc(found.holders[c.PublicKey], outsider) {
		j.err = errors.New("its members have lost their shares, and other operators hold some: a copy of this pool has imported it too")
	} else {
		j.err = found.doubt
	}
}

// mostLead is how many epochs ahead an import may begin: some nine days. Its floor never comes down again.
const mostLead = 2000

// importWatermark leaves the watch its epochs, after the present one and after all of the history.
func importWatermark(now moment, history duty.Watermark, first duty.Epoch) (duty.Watermark, error) {
	var earliest duty.Epoch
	if now.begun || history != (duty.Watermark{}) {
		earliest = max(now.epoch()+1, history.Target, now.EpochOf(history.Slot)) + sharedb.DoppelgangerEpochs
	}
	if first == 0 {
		first = earliest
	}
	if first < earliest {
		return history, fmt.Errorf("its first epoch can be %d at the earliest: the operators must see it quiet for %d epochs", earliest, sharedb.DoppelgangerEpochs)
	}
	if last := now.epoch() + mostLead; first > last || history.Source > last {
		return history, fmt.Errorf("it would wait until epoch %d, and this is epoch %d: check the history and --first-epoch", max(first, history.Source), now.epoch())
	}
	// The history may be older than the key's last vote, whose source was at most the one that is justified now.
	return history.Max(duty.Watermark{Source: now.justified, Target: first, Slot: now.FirstSlot(first)}), nil
}

// renew gives a later floor to an imported key that does not sign yet, if a member has seen it live or the staker asks for one.
func (p *Pool) renew(j *job, s ValidatorSummary, asked duty.Watermark) {
	c := j.Certificate
	if c.LowWatermark.Covers(asked) && len(s.DoppelgangerDetected) == 0 {
		return
	}
	if maySign := s.Signing + len(s.Silent); c.Generation > 0 || maySign > c.Members.F() {
		j.err = errors.New("some members do not answer, or sign already, and those take no later start; if the key still runs elsewhere, stop that at once")
		return
	}
	p.issue(j, *c)
}
