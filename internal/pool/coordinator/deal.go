package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// hearing is one attempt at a job's shares.
type hearing struct {
	*dkg.Coordinator
	job        *job
	imported   []dkg.Deal // by place, if we are the dealer
	complaints []dkg.Complaint
	answers    []dkg.Justification
	known      *manifest.Certificate // that a member showed us: the job was done already
}

// strikeOn returns a listener that strikes an operator off if it does not answer, and hears it otherwise.
func strikeOn[A any](h *hearing, id cluster.OperatorID, hear func(A)) func(A, error) {
	return func(answer A, err error) {
		if err != nil {
			h.Strike(id, err)
		} else {
			hear(answer)
		}
	}
}

// deal has the jobs' members make and store their shares. A new key then has its certificate, and a resharing its heir.
func (t *talk) deal(jobs []*job, retry bool, step func(string)) {
	if len(jobs) == 0 {
		return
	}
	all := make([]*hearing, len(jobs))
	fanout.Cores(len(jobs), func(i int) { all[i] = t.newHearing(jobs[i]) })
	live := slices.Clone(all)
	prune := func() []*hearing { // returns those that go on
		live = slices.DeleteFunc(live, func(h *hearing) bool {
			h.job.err = cmp.Or(h.job.err, t.whyLost(h, retry))
			return h.job.err != nil || h.known != nil
		})
		return live
	}

	step("connecting")
	t.introduce(prune())
	step("dealing")
	canvass(t, keyapi.Open, prune(), t.open)
	step("exchanging")
	canvass(t, keyapi.Exchange, prune(), (*hearing).exchange)
	canvass(t, keyapi.Justify, prune(), (*hearing).answer)
	canvass(t, keyapi.OpenJustification, prune(), (*hearing).unseal)
	step("storing")
	canvass(t, keyapi.Store, prune(), (*hearing).store)
	prune()
	fanout.Cores(len(all), func(i int) { t.conclude(all[i]) })
}

func (t *talk) newHearing(j *job) *hearing {
	members, err := t.committee(j.members)
	session := dkg.Session{ValidatorParameters: j.parameters(), Ticket: j.ticket(), Attempt: randomDigest(), Members: members, Previous: j.Certificate}
	if j.secret != nil {
		session.Previous = nil
	}
	h := &hearing{Coordinator: dkg.NewCoordinator(session), job: j}
	if err == nil && j.secret != nil {
		h.imported, err = session.Split(j.secret, t.key)
	}
	j.err = err
	return h
}

// whyLost returns why a hearing should not go on. Only in a retry may a resharing leave a member with no share, unasked.
func (t *talk) whyLost(h *hearing, retry bool) error {
	if h.known != nil {
		return nil
	}
	if err := h.Lost(); err != nil || h.Previous == nil {
		return err
	}
	holding := h.Holding()
	lacking := slices.DeleteFunc(h.Members.IDs(), func(id cluster.OperatorID) bool {
		return slices.Contains(holding, id) || slices.Contains(t.Without, id)
	})
	if len(lacking) > 0 && (!retry || len(holding) == h.Members.Threshold()) {
		// With no share to spare, any one holder could stop its duties, its resharing and its exit, for good.
		name := t.registry.Operators[lacking[0]].Name
		return fmt.Errorf("%s would get no share, and the committee would have none to spare; bring it back, replace it, or accept that with --without %[1]s", name)
	}
	// Former members that release stop for good, so none is asked unless enough of them can be.
	present := filter(h.Previous.Members.IDs(), t.reachable)
	if len(present) < h.Previous.Members.Threshold() {
		return errors.New("too few of its present members answer")
	}
	return nil
}

// introduce gives each operator the cards of those that it will meet. One that it refuses shows when the item is opened.
func (t *talk) introduce(hearings []*hearing) {
	meets := map[cluster.OperatorID]map[cluster.OperatorID]bool{}
	for _, h := range hearings {
		parties := h.Parties()
		for _, m := range parties {
			if meets[m.ID] == nil {
				meets[m.ID] = map[cluster.OperatorID]bool{}
			}
			for _, other := range parties {
				meets[m.ID][other.ID] = true
			}
		}
	}
	canvass(t, keyapi.Meet, slices.Collect(maps.Keys(meets)), func(id cluster.OperatorID, ask asker[manifest.OperatorRecord, keyapi.None]) {
		for other := range meets[id] {
			ask(id, t.registry.Operators[other], ignore)
		}
	})
	for _, h := range hearings {
		for _, m := range h.Parties() {
			if !t.reachable(m.ID) {
				h.absent(m, t.lines[m.ID].err)
			}
		}
	}
}

// absent strikes off a party that does not even begin. If it was to be a new member, there is no point in going on.
func (h *hearing) absent(m manifest.Member, err error) {
	h.Strike(m.ID, err)
	if h.Previous != nil && !slices.Contains(h.Previous.Members, m) {
		h.job.err = errors.New("a new member does not take part")
	}
}

func (t *talk) open(h *hearing, ask asker[keyapi.Opening, keyapi.Admission]) {
	for place, m := range h.Parties() {
		opening := keyapi.Opening{Session: h.Session}
		if h.imported != nil {
			opening.Import = &h.imported[place]
		}
		ask(m.ID, opening, func(a keyapi.Admission, err error) {
			switch {
			case err != nil:
				h.absent(m, err)
			case a.Known != nil && h.settles(a.Known):
				h.known = a.Known
			case a.Known != nil:
				h.absent(m, errors.New("it shows a certificate that is not ours"))
			case !a.Deals && h.Previous == nil && h.imported == nil:
				h.Strike(m.ID, errors.New("it does not deal"))
			case !a.Deals:
				h.Excuse(m.ID)
			}
		})
	}
}

// settles reports whether we have made this item already, and forgotten it: our book came from a backup.
func (h *hearing) settles(c *manifest.Certificate) bool {
	if h.Previous != nil {
		return c.Succeeds(h.Previous)
	}
	plan := planned{ValidatorParameters: h.ValidatorParameters, Ticket: h.Ticket, Members: h.Members.IDs()}
	return c.Ticket == h.Ticket && c.Pool == h.Pool && c.Guardian == h.Guardian && plan.madeAs(c) && c.Verify() == nil
}

func (h *hearing) exchange(ask asker[keyapi.Awaited, dkg.DealReview]) {
	awaited := keyapi.Awaited{Session: h.Name, Dealers: h.Dealing()}
	for _, id := range h.Holding() {
		ask(id, awaited, strikeOn(h, id, func(r dkg.DealReview) { h.complaints = append(h.complaints, h.Hear(id, r)...) }))
	}
}

func (h *hearing) answer(ask asker[dkg.Complaint, dkg.Justification]) {
	for _, a := range h.complaints {
		if slices.Contains(h.Dealing(), a.Dealer) && slices.Contains(h.Holding(), a.From) {
			ask(a.Dealer, a, strikeOn(h, a.Dealer, func(s dkg.Justification) {
				if h.HearJustification(a, s) {
					h.answers = append(h.answers, s)
				}
			}))
		}
	}
}

func (h *hearing) unseal(ask asker[dkg.Justification, []byte]) {
	for _, s := range h.answers {
		ask(s.Complaint.From, s, strikeOn(h, s.Complaint.From, func(disclosed []byte) {
			if disclosed != nil {
				h.HearDisclosure(s, disclosed)
			}
		}))
	}
}

func (h *hearing) store(ask asker[keyapi.Choice, keyapi.Receipt]) {
	choice := keyapi.Choice{Session: h.Name, Dealers: h.Choose()}
	for _, id := range h.Holding() {
		ask(id, choice, strikeOn(h, id, func(r keyapi.Receipt) { h.HearReceipt(id, r.Sharing, r.Signature) }))
	}
}

// conclude gives a job what came of its hearing.
func (t *talk) conclude(h *hearing) {
	j := h.job
	switch {
	case h.known != nil:
		j.regain(h.known)
		j.members, j.err = nil, nil
		if h.Previous != nil {
			j.err, j.hopeless = errors.New("the book was out of date, and has been brought up to it; look at the status first"), true
		}
	case j.err == nil:
		t.approve(h)
	}
	j.faults = append(j.faults, h.Faults...)
}

// approve signs the record that the members agree on, if they do.
func (t *talk) approve(h *hearing) {
	j := h.job
	switch sharing, receipts, err := h.Close(); {
	case err != nil:
		j.err = err
	case h.Previous != nil:
		j.PendingReshare, j.members = manifest.NewPendingReshare(*sharing, receipts, t.guardian), nil
	default:
		t.issue(j, manifest.Certificate{Sharing: *sharing, Receipts: receipts})
	}
}

// issue seals the first certificate of a key, or an import's once more with a higher floor.
func (p *Pool) issue(j *job, c manifest.Certificate) {
	if c.Imported() {
		j.err = c.SetLowWatermark(c.LowWatermark.Max(j.watermark), j.secret)
	}
	if j.err == nil {
		c.Seal(p.key, nil)
		j.certify(&c)
		j.members, j.madeNow = nil, true
	}
}
