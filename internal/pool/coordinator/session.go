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

// sessionState is what the pool tracks during one session, which is one attempt at a job's shares.
type sessionState struct {
	*dkg.Coordinator
	job            *job
	imported       []dkg.Deal // for an import, in which the pool is the dealer: each member's deal, by place
	complaints     []dkg.Complaint
	justifications []dkg.Justification
	known          *manifest.Certificate // a certificate, shown by an operator, which proves that the job was done already
}

// excludeOnError returns a callback for one operator's answer. The callback passes an answer to hear. If the operator
// refused or was silent, the callback excludes it from the session.
func excludeOnError[A any](s *sessionState, id cluster.OperatorID, hear func(A)) func(A, error) {
	return func(answer A, err error) {
		if err != nil {
			s.Exclude(id, err)
		} else {
			hear(answer)
		}
	}
}

// runSessions runs one session for each job, from the Meet step to the Store step. All sessions go through each step
// together. Afterwards a job that succeeded has a certificate if it is a new key or an import, and a pending reshare if
// it is a resharing. The flag retry is set from the command's second attempt onwards.
func (conns *connections) runSessions(jobs []*job, retry bool, step func(string)) {
	if len(jobs) == 0 {
		return
	}
	all := make([]*sessionState, len(jobs))
	fanout.Cores(len(jobs), func(i int) { all[i] = conns.newSession(jobs[i]) })
	live := slices.Clone(all)
	prune := func() []*sessionState { // drops the sessions that have failed or are needless, and returns the rest
		live = slices.DeleteFunc(live, func(s *sessionState) bool {
			s.job.err = cmp.Or(s.job.err, conns.whyAbort(s, retry))
			return s.job.err != nil || s.known != nil
		})
		return live
	}

	step("connecting")
	conns.introduce(prune())
	step("dealing")
	askAll(conns, keyapi.Open, prune(), conns.open)
	step("exchanging")
	askAll(conns, keyapi.Exchange, prune(), (*sessionState).exchange)
	askAll(conns, keyapi.Justify, prune(), (*sessionState).justify)
	askAll(conns, keyapi.OpenJustification, prune(), (*sessionState).openJustifications)
	step("storing")
	askAll(conns, keyapi.Store, prune(), (*sessionState).store)
	prune()
	fanout.Cores(len(all), func(i int) { conns.conclude(all[i]) })
}

func (conns *connections) newSession(j *job) *sessionState {
	members, err := conns.committee(j.members)
	session := dkg.Session{ValidatorParameters: j.parameters(), Ticket: j.ticket(), Attempt: randomDigest(), Members: members, Previous: j.Certificate}
	if j.secret != nil {
		session.Previous = nil
	}
	s := &sessionState{Coordinator: dkg.NewCoordinator(session), job: j}
	if err == nil && j.secret != nil {
		s.imported, err = session.Split(j.secret, conns.key)
	}
	j.err = err
	return s
}

// whyAbort returns why a session should not go on, or nil. A resharing may leave a member with no share in two cases:
// the staker allowed that with --without, or this is a retry and more than a threshold of members still get a share.
func (conns *connections) whyAbort(s *sessionState, retry bool) error {
	if s.known != nil {
		return nil
	}
	if err := s.Err(); err != nil || s.Previous == nil {
		return err
	}
	holding := s.Holding()
	lacking := slices.DeleteFunc(s.Members.IDs(), func(id cluster.OperatorID) bool {
		return slices.Contains(holding, id) || slices.Contains(conns.Without, id)
	})
	if len(lacking) > 0 && (!retry || len(holding) == s.Members.Threshold()) {
		// With only a threshold of shares, any one holder could block the validator's duties, resharing and exit for good.
		name := conns.registry.Operators[lacking[0]].Name
		return fmt.Errorf("%s would get no share, and the committee would have none to spare; bring it back, replace it, or accept that with --without %[1]s", name)
	}
	// A handover cannot be taken back, so give up now unless a threshold of the former members is reachable.
	reachable := filter(s.Previous.Members.IDs(), conns.reachable)
	if len(reachable) < s.Previous.Members.Threshold() {
		return errors.New("too few of its former members answer")
	}
	return nil
}

// introduce is the Meet step: it sends each operator the records of all the operators that share a session with it.
// Refusals are ignored here, because an operator that lacks a record also refuses to open the session.
func (conns *connections) introduce(sessions []*sessionState) {
	meets := map[cluster.OperatorID]map[cluster.OperatorID]bool{}
	for _, s := range sessions {
		parties := s.Parties()
		for _, m := range parties {
			if meets[m.ID] == nil {
				meets[m.ID] = map[cluster.OperatorID]bool{}
			}
			for _, other := range parties {
				meets[m.ID][other.ID] = true
			}
		}
	}
	askAll(conns, keyapi.Meet, slices.Collect(maps.Keys(meets)), func(id cluster.OperatorID, ask asker[manifest.OperatorRecord, keyapi.None]) {
		for other := range meets[id] {
			ask(id, conns.registry.Operators[other], ignore)
		}
	})
	for _, s := range sessions {
		for _, m := range s.Parties() {
			if !conns.reachable(m.ID) {
				s.markAbsent(m, conns.byOperator[m.ID].err)
			}
		}
	}
}

// markAbsent excludes an operator that does not join the session. If that operator is a newcomer in a resharing, the attempt fails.
func (s *sessionState) markAbsent(m manifest.Member, err error) {
	s.Exclude(m.ID, err)
	if s.Previous != nil && !slices.Contains(s.Previous.Members, m) {
		s.job.err = errors.New("a new member does not take part")
	}
}

func (conns *connections) open(s *sessionState, ask asker[keyapi.Opening, keyapi.Admission]) {
	for place, m := range s.Parties() {
		opening := keyapi.Opening{Session: s.Session}
		if s.imported != nil {
			opening.Import = &s.imported[place]
		}
		ask(m.ID, opening, func(a keyapi.Admission, err error) {
			switch {
			case err != nil:
				s.markAbsent(m, err)
			case a.Known != nil && s.completedBy(a.Known):
				s.known = a.Known
			case a.Known != nil:
				s.markAbsent(m, errors.New("it shows a certificate that is not ours"))
			case !a.Deals && s.Previous == nil && s.imported == nil:
				s.Exclude(m.ID, errors.New("it does not deal"))
			case !a.Deals:
				s.ExcuseFromDealing(m.ID)
			}
		})
	}
}

// completedBy reports whether a certificate shows that this session's work is done already. That happens when the
// registry was restored from a backup.
func (s *sessionState) completedBy(c *manifest.Certificate) bool {
	if s.Previous != nil {
		return c.Succeeds(s.Previous)
	}
	plan := planned{ValidatorParameters: s.ValidatorParameters, Ticket: s.Ticket, Members: s.Members.IDs()}
	return c.Ticket == s.Ticket && c.Pool == s.Pool && c.Guardian == s.Guardian && plan.madeAs(c) && c.Verify() == nil
}

func (s *sessionState) exchange(ask asker[keyapi.Awaited, dkg.DealReview]) {
	awaited := keyapi.Awaited{Session: s.Name, Dealers: s.Dealing()}
	for _, id := range s.Holding() {
		ask(id, awaited, excludeOnError(s, id, func(r dkg.DealReview) { s.complaints = append(s.complaints, s.HearReview(id, r)...) }))
	}
}

func (s *sessionState) justify(ask asker[dkg.Complaint, dkg.Justification]) {
	for _, complaint := range s.complaints {
		if slices.Contains(s.Dealing(), complaint.Dealer) && slices.Contains(s.Holding(), complaint.From) {
			ask(complaint.Dealer, complaint, excludeOnError(s, complaint.Dealer, func(justification dkg.Justification) {
				if s.HearJustification(complaint, justification) {
					s.justifications = append(s.justifications, justification)
				}
			}))
		}
	}
}

func (s *sessionState) openJustifications(ask asker[dkg.Justification, []byte]) {
	for _, justification := range s.justifications {
		ask(justification.Complaint.From, justification, excludeOnError(s, justification.Complaint.From, func(disclosed []byte) {
			if disclosed != nil {
				s.HearDisclosure(justification, disclosed)
			}
		}))
	}
}

func (s *sessionState) store(ask asker[keyapi.Choice, keyapi.Receipt]) {
	choice := keyapi.Choice{Session: s.Name, Dealers: s.Choose()}
	for _, id := range s.Holding() {
		ask(id, choice, excludeOnError(s, id, func(r keyapi.Receipt) { s.HearReceipt(id, r.Sharing, r.Signature) }))
	}
}

// conclude copies the result of a session, and the faults that were seen, into its job.
func (conns *connections) conclude(s *sessionState) {
	j := s.job
	switch {
	case s.known != nil:
		j.restoreCertificate(s.known)
		j.members, j.err = nil, nil
		if s.Previous != nil {
			j.err, j.noRetry = errors.New("the registry was out of date, and has now caught up; look at the status first"), true
		}
	case j.err == nil:
		conns.approve(s)
	}
	j.faults = append(j.faults, s.Faults...)
}

// approve signs the sharing that the members' receipts agree on. For a resharing the guardian signs, which makes a
// pending reshare. For a new key or an import, the pool issues the certificate at once.
func (conns *connections) approve(s *sessionState) {
	j := s.job
	switch sharing, receipts, err := s.Close(); {
	case err != nil:
		j.err = err
	case s.Previous != nil:
		j.PendingReshare, j.members = manifest.NewPendingReshare(*sharing, receipts, conns.guardian), nil
	default:
		conns.issue(j, manifest.Certificate{Sharing: *sharing, Receipts: receipts})
	}
}

// issue signs a certificate of generation 0. An import's certificate also gets its low watermark, and can be issued
// again with a higher one.
func (p *Pool) issue(j *job, c manifest.Certificate) {
	if c.Imported() {
		j.err = c.SetLowWatermark(c.LowWatermark.Max(j.watermark), j.secret)
	}
	if j.err == nil {
		c.Sign(p.key, nil)
		j.certify(&c)
		j.members, j.madeNow = nil, true
	}
}
