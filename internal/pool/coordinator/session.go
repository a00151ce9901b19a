package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// sessionState is what the pool tracks during one session, which is one attempt at a job's shares.
type sessionState struct {
	*dkg.Coordinator
	job       *job
	listFixed bool       // the generation has its list of members for good, so no newcomer can be exchanged
	imported  []dkg.Deal // for an import, in which the pool is the dealer: each member's deal, by place
	requests  []dkg.DealRequest
	sealed    []dkg.SealedDeal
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
// together. Afterwards each job that succeeded has a sharing and its receipts.
func (a *attempt) runSessions(jobs []*job) {
	all := make([]*sessionState, len(jobs))
	fanout.Cores(len(jobs), func(i int) { all[i], jobs[i].err = a.newSession(jobs[i]) })
	all = filter(all, func(s *sessionState) bool { return s != nil })
	if len(all) == 0 {
		return
	}
	live := slices.Clone(all)
	prune := func() []*sessionState { // drops the sessions that have failed, and returns the rest
		live = slices.DeleteFunc(live, func(s *sessionState) bool {
			s.job.err = cmp.Or(s.job.err, a.whyAbort(s))
			return s.job.err != nil
		})
		return live
	}

	a.step("connecting")
	a.introduce(prune())
	watermark := a.watermarkToOpenWith(prune())
	a.step("dealing")
	askAll(a.conns, keyapi.Open, prune(), func(s *sessionState, ask asker[keyapi.Opening, keyapi.Joining]) {
		s.open(watermark, ask)
	})
	askAll(a.conns, keyapi.Deal, prune(), (*sessionState).deal)
	askAll(a.conns, keyapi.Receive, prune(), (*sessionState).receive)
	a.step("storing")
	askAll(a.conns, keyapi.Store, prune(), (*sessionState).store)
	prune()
	fanout.Cores(len(all), func(i int) { all[i].conclude() })
}

func (a *attempt) newSession(j *job) (*sessionState, error) {
	if err := a.checkNoBarredNewcomer(j); err != nil {
		return nil, err
	}
	v := a.validatorOf(j)
	members, err := a.State().Operators.Committee(v.Open.Members)
	if err != nil {
		return nil, err
	}
	session := dkg.Session{
		ValidatorParameters: v.ValidatorParameters,
		Ticket:              v.Ticket,
		Attempt:             randomDigest(),
		Members:             members,
		Mandate:             v.Open.Mandate,
	}
	s := &sessionState{job: j, listFixed: !opensGeneration(v)}
	switch {
	case j.generation > 0:
		session.Previous = a.certificate(v, j.generation-1)
		if session.Previous == nil {
			return nil, fmt.Errorf("no member that answers has a certificate of generation %d, which must deal",
				j.generation-1)
		}
	case v.Imported():
		session.Importer = manifest.KeyOf(a.key)
		s.imported, err = session.Split(j.secret, a.key)
		if err != nil {
			return nil, err
		}
	}
	s.Coordinator = dkg.NewCoordinator(session)
	return s, nil
}

// watermarkToOpenWith returns the watermark that the former members would now be asked to sign. It fails each
// resharing that cannot have that watermark.
func (a *attempt) watermarkToOpenWith(sessions []*sessionState) duty.Watermark {
	resharings := filter(sessions, func(s *sessionState) bool { return s.Previous != nil })
	var jobs []*job
	for _, s := range resharings {
		jobs = append(jobs, s.job)
	}
	if len(jobs) == 0 {
		return duty.Watermark{}
	}
	watermark, err := a.chooseWatermark(jobs)
	if err != nil {
		failAll(jobs, err)
		return watermark
	}
	for _, s := range resharings {
		last := max(s.Previous.LowWatermark.Target, a.validatorOf(s.job).LastEpoch())
		if watermark.Target <= last {
			s.job.fail(errTooSoon(last))
		}
	}
	return watermark
}

func errTooSoon(epoch duty.Epoch) error {
	return fmt.Errorf("its last change takes effect only in epoch %d: run the command again then", epoch)
}

// introduce is the Meet step: it sends each operator the records of its fellow parties that are later than the log's.
// Each also gets its own, so that we learn here who is out of reach.
func (a *attempt) introduce(sessions []*sessionState) {
	meets := map[cluster.OperatorID]map[cluster.OperatorID]bool{}
	for _, s := range sessions {
		parties := s.Parties()
		for _, m := range parties {
			if meets[m.ID] == nil {
				meets[m.ID] = map[cluster.OperatorID]bool{}
			}
			for _, other := range parties {
				if _, isLater := a.laterRecords[other.ID]; isLater || other == m {
					meets[m.ID][other.ID] = true
				}
			}
		}
	}
	ids := slices.Collect(maps.Keys(meets))
	askAll(a.conns, keyapi.Meet, ids, func(id cluster.OperatorID, ask asker[manifest.OperatorRecord, keyapi.None]) {
		for other := range meets[id] {
			ask(id, a.record(other), ignore)
		}
	})
	for _, s := range sessions {
		for _, m := range s.Parties() {
			if !a.conns.reachable(m.ID) {
				s.markAbsent(m, a.conns.byOperator[m.ID].err)
			}
		}
	}
}

// markAbsent excludes an operator that does not join the session. If that operator is a newcomer in a resharing, and
// another can still be named in its place, the attempt fails.
func (s *sessionState) markAbsent(m manifest.Member, err error) {
	s.Exclude(m.ID, err)
	if s.Previous != nil && !s.Previous.Members.Has(m.ID) && !s.listFixed {
		s.job.err = errors.New("a new member does not take part")
	}
}

func (s *sessionState) open(watermark duty.Watermark, ask asker[keyapi.Opening, keyapi.Joining]) {
	for place, m := range s.Parties() {
		opening := keyapi.Opening{Session: s.Session}
		if s.Previous != nil {
			opening.Watermark = watermark
		}
		if s.imported != nil {
			opening.Import = &s.imported[place]
		}
		ask(m.ID, opening, func(joining keyapi.Joining, err error) {
			if err != nil {
				s.markAbsent(m, err)
				return
			}
			s.requests = append(s.requests, s.HearRequests(m.ID, joining.Requests)...)
			if joining.Deals || !s.Dealers().Has(m.ID) {
				return
			}
			why := keyapi.Result[keyapi.None]{Refusal: cmp.Or(joining.WhyNot, "we do not deal")}.Err()
			if s.Previous == nil {
				s.Exclude(m.ID, why)
				return
			}
			s.ExcuseFromDealing(m.ID)
			s.job.blame(m.ID, why)
		})
	}
}

func (s *sessionState) takesPart(request dkg.DealRequest) bool {
	return slices.Contains(s.Dealing(), request.Dealer) && slices.Contains(s.Holding(), request.From)
}

func (s *sessionState) deal(ask asker[dkg.DealRequest, dkg.SealedDeal]) {
	for _, request := range filter(s.requests, s.takesPart) {
		ask(request.Dealer, request, excludeOnError(s, request.Dealer, func(sealed dkg.SealedDeal) {
			if s.HearSealed(request, sealed) {
				s.sealed = append(s.sealed, sealed)
			}
		}))
	}
}

func (s *sessionState) receive(ask asker[dkg.SealedDeal, []byte]) {
	for _, sealed := range s.sealed {
		if !s.takesPart(sealed.Request) {
			continue
		}
		ask(sealed.Request.From, sealed, excludeOnError(s, sealed.Request.From, func(disclosed []byte) {
			if len(disclosed) > 0 {
				s.HearDisclosure(sealed, disclosed)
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
func (s *sessionState) conclude() {
	j := s.job
	if j.err == nil {
		sharing, receipts, err := s.Close()
		j.err = err
		if err == nil {
			j.dealt = &manifest.Certificate{Sharing: *sharing, Receipts: receipts}
			j.mandate = s.Mandate
		}
	}
	j.faults = append(j.faults, s.Faults...)
}
