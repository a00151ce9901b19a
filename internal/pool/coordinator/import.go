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

// WholeKey is a validator key that the staker holds, with a watermark over all that the key has signed.
type WholeKey struct {
	Secret  *tbls.SecretKey
	History duty.Watermark
}

// Import splits whole keys on this machine, and deals them to committees of the given size. The committees sign from the
// epoch first. If first is zero, they sign as soon as the doppelganger check can have ended. Importing a key again
// restarts its doppelganger check, if a member has seen that key running elsewhere.
func (p *Pool) Import(ctx context.Context, keys []WholeKey, size int, first duty.Epoch, options ValidatorOptions) (*Outcome, error) {
	now, err := p.now(ctx)
	if err != nil {
		return nil, err
	}
	found := p.discardEarlierAttempts(ctx, keys)
	jobs, err := p.importJobs(keys, now, first)
	if err != nil {
		return nil, err
	}
	uncertified := func(j *job) bool { return j.entry == nil || onlyPlanned(j.entry) }
	if found.unanswered != nil && slices.ContainsFunc(jobs, uncertified) {
		return nil, found.unanswered
	}
	if err := p.planImports(filter(jobs, func(j *job) bool { return j.entry == nil }), size, options); err != nil {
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
	summaries  map[tbls.PublicKey]ValidatorSummary
	holders    map[tbls.PublicKey][]cluster.OperatorID // for each key, the operators that listed a share before any was discarded
	unanswered error                                   // not nil if no key may be dealt: operators that did not answer may hold it already
}

// discardEarlierAttempts makes sure that an earlier import of these keys cannot become a second committee. First the
// operators drop their pending shares of each key for which the registry has no certificate. Only then does the registry
// catch up. So each earlier share is either dropped or found, and none is left for a certificate that turns up later.
func (p *Pool) discardEarlierAttempts(ctx context.Context, keys []WholeKey) findings {
	conns := p.newConnections(ctx)
	defer conns.closeAll()
	conns.askRetired = true
	lists := conns.takeInventory()
	conns.dropUncertified(keys, lists)
	found := findings{summaries: map[tbls.PublicKey]ValidatorSummary{}, holders: map[tbls.PublicKey][]cluster.OperatorID{}}
	for _, s := range conns.updateRegistry() {
		found.summaries[s.PublicKey] = s
	}
	for _, l := range lists {
		for _, listed := range l.keys {
			found.holders[listed.PublicKey] = append(found.holders[listed.PublicKey], l.operator)
		}
	}
	found.unanswered = conns.checkAllAnswered(lists) // last, so that a connection that failed at any step counts
	return found
}

// dropUncertified has the operators discard their pending shares of those keys for which the registry has no
// certificate. If an operator does not confirm that, its list counts as incomplete.
func (conns *connections) dropUncertified(keys []WholeKey, lists []*keyList) {
	uncertified := map[tbls.PublicKey]bool{}
	for _, key := range keys {
		uncertified[key.Secret.PublicKey()] = true
	}
	for _, c := range conns.Validators() {
		delete(uncertified, c.PublicKey)
	}
	askAll(conns, keyapi.Discard, lists, func(l *keyList, ask asker[manifest.Digest, keyapi.None]) {
		for _, listed := range l.keys {
			if uncertified[listed.PublicKey] {
				ask(l.operator, dkg.ImportTicket(listed.PublicKey), func(_ keyapi.None, err error) { l.incomplete = l.incomplete || err != nil })
			}
		}
	})
}

// checkAllAnswered fails if two or more operators gave no complete list. Those two and one Byzantine operator could be
// the threshold of an earlier committee. FirstTime, the staker's word that there was no earlier import, skips the check.
func (conns *connections) checkAllAnswered(lists []*keyList) error {
	var unheard []string
	for _, l := range lists {
		if l.incomplete || !conns.reachable(l.operator) {
			unheard = append(unheard, conns.registry.Operators[l.operator].Name)
		}
	}
	if len(unheard) < 2 || conns.FirstTime {
		return nil
	}
	slices.Sort(unheard)
	return fmt.Errorf("%d operators do not answer, or hold more than their records allow (%.200s), so we cannot rule out that they have these keys already, "+
		"which would get them slashed. If no copy of this pool has ever begun to import them, say so with --first-time", len(unheard), strings.Join(unheard, ", "))
}

// importJobs returns a job for each key, in the same order. If the registry lacks a key, the job has no entry yet.
func (p *Pool) importJobs(keys []WholeKey, now chainState, first duty.Epoch) (jobs []*job, _ error) {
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

// planImports gives each job a committee and a registry entry, and saves the registry. If one job cannot be planned, none is.
func (p *Pool) planImports(jobs []*job, size int, options ValidatorOptions) error {
	committees, err := p.ChooseCommittees(slices.Repeat([]int{size}, len(jobs)))
	if err != nil {
		return err
	}
	var entries []*entry
	for i, j := range jobs {
		if j.entry, err = p.plan(p.parametersFor(options), dkg.ImportTicket(j.secret.PublicKey()), committees[i]); err != nil {
			return err
		}
		entries = append(entries, j.entry)
	}
	p.registry.Validators = append(p.registry.Validators, entries...)
	return p.save()
}

// dealAgain prepares a second dealing of an import whose shares were lost. A threshold of the old shares might still
// turn up. So the key goes to the same members, and the old certificate stays in the registry until there is a new one.
func (j *job) dealAgain(found findings) {
	c := j.Certificate
	j.members, j.watermark = c.Members.IDs(), j.watermark.Max(c.LowWatermark)
	outsider := func(id cluster.OperatorID) bool { return !c.Members.Has(id) }
	if slices.ContainsFunc(found.holders[c.PublicKey], outsider) {
		j.err = errors.New("its members have lost their shares, and other operators hold some: a copy of this pool has imported it too")
	} else {
		j.err = found.unanswered
	}
}

// mostLead is how many epochs ahead an import may begin: some nine days. It catches mistakes, since a low watermark
// never comes down.
const mostLead = 2000

// importWatermark returns an import's low watermark. Its first epoch leaves time for the doppelganger check, which
// begins after the current epoch and after everything in the key's history.
func importWatermark(now chainState, history duty.Watermark, first duty.Epoch) (duty.Watermark, error) {
	var earliest duty.Epoch
	if now.begun || history != (duty.Watermark{}) {
		earliest = max(now.epoch()+1, history.Target, now.EpochOf(history.Slot)) + sharedb.DoppelgangerEpochs
	}
	if first == 0 {
		first = earliest
	}
	if first < earliest {
		return history, fmt.Errorf("its first epoch can be %d at the earliest: the doppelganger check takes %d epochs", earliest, sharedb.DoppelgangerEpochs)
	}
	if last := now.epoch() + mostLead; first > last || history.Source > last {
		return history, fmt.Errorf("it would wait until epoch %d, and this is epoch %d: check the history and --first-epoch", max(first, history.Source), now.epoch())
	}
	// The history may miss the key's last votes. Their source was at most the epoch that is justified now.
	source := now.justified
	if history == (duty.Watermark{}) {
		// The key may have a history that is lost. A node that names too low an epoch would then allow a surrounding
		// vote, so we go by the clock. While the chain does not finalise, such a key waits.
		source = max(now.epoch(), 1) - 1
	}
	return history.Max(duty.Watermark{Source: source, Target: first, Slot: now.FirstSlot(first)}), nil
}

// renew issues an import's certificate again with a higher low watermark, which restarts the doppelganger check. It does
// so if a member has detected a doppelganger, or the staker asks for a later start. It fails if the committee may be
// signing already.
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
