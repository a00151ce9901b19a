package keyjob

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
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
)

// A session is one attempt at a job's shares.
//
//  1. Open. Each member checks the session against its own log. Each dealer splits its secret into one deal for each
//     member. Each member signs a request to each other dealer, with a key for that one deal.
//  2. Deal. Each dealer encrypts its deals to the keys in the requests.
//  3. Receive. Each member decrypts and checks its deals. For a bad one it discloses the key, and we exclude whichever of
//     the two is at fault.
//  4. Store. Each member adds up its deals, saves the sum as a pending share, and signs a receipt.
//
// A new key's dealers are its members, with random secrets. A resharing's deal their shares. An import's is the pool.
type session struct {
	*dkg.Coordinator
	job      *Job
	opening  keyapi.Opening
	imported []dkg.Deal // each member's deal, by place
	requests []dkg.DealRequest
	sealed   []dkg.SealedDeal
	// The parties check all that they get, so our own checks serve only to say who is at fault. They are most of a
	// session's cost, and we begin them once anything is amiss.
	isChecked bool
	unsound   map[int]bool // by place in sealed
}

// check checks the deals so far.
func (s *session) check() {
	if s.isChecked {
		return
	}
	s.isChecked, s.unsound = true, map[int]bool{}
	for i, sealed := range s.sealed {
		s.unsound[i] = !s.HearSealed(sealed.Request, sealed)
	}
}

// excludeOnError returns a callback for one operator's answer. The callback passes an answer to hear. If the operator
// refused or was silent, the callback excludes it from the session.
func excludeOnError[A any](s *session, id cluster.OperatorID, hear func(A)) func(A, error) {
	return func(answer A, err error) {
		if err != nil {
			s.Exclude(id, err)
		} else {
			hear(answer)
		}
	}
}

// runSessions takes all sessions through each step together. Afterwards each job that has not failed has a sharing and
// its receipts.
func (a *attempt) runSessions(jobs []*Job, expiry duty.Epoch) {
	all := make([]*session, len(jobs))
	fanout.Cores(len(jobs), func(i int) { all[i], jobs[i].Err = a.newSession(jobs[i], expiry) })
	all = slices.DeleteFunc(all, func(s *session) bool { return s == nil })
	live := slices.Clone(all)
	prune := func() []*session { // drops the sessions that have failed, and returns the rest
		live = slices.DeleteFunc(live, func(s *session) bool {
			s.job.Err = cmp.Or(s.job.Err, a.whyAbort(s))
			return s.job.Err != nil
		})
		return live
	}
	a.introduce(prune())
	a.step("dealing")
	calls.Ask(a.conns, keyapi.Open, prune(), (*session).open)
	versions := a.conns.Versions()
	for _, s := range live {
		s.checkMembers(a.conns.Operators, versions)
	}
	calls.Ask(a.conns, keyapi.Deal, prune(), (*session).deal)
	calls.Ask(a.conns, keyapi.Receive, prune(), (*session).receive)
	a.step("storing")
	calls.Ask(a.conns, keyapi.Store, prune(), (*session).store)
	prune()
	fanout.Cores(len(all), func(i int) { all[i].conclude() })
	// Close excludes a member that has signed another sharing than the rest.
	for _, s := range live {
		s.job.Err = cmp.Or(s.job.Err, a.whyAbort(s))
	}
}

func (a *attempt) newSession(j *Job, expiry duty.Epoch) (_ *session, err error) {
	var previous *manifest.Certificate
	if j.Kind == poolstate.Reshare {
		previous = j.dealers[0]
	}
	terms := dkg.NewSession(a.head, a.head.Validator(j.ValidatorID), previous, expiry)
	s := &session{job: j}
	if j.Kind == poolstate.Import {
		terms.Importer = manifest.KeyOf(a.conns.Key)
		if s.imported, err = terms.Split(j.secret, a.conns.Key); err != nil {
			return nil, err
		}
	}
	s.Coordinator, s.opening = dkg.NewCoordinator(terms), keyapi.Opening{Session: terms}
	s.opening.Back(a.Backer())
	return s, nil
}

// introduce sends each operator the records of its peer parties that are later than the log's.
func (a *attempt) introduce(sessions []*session) {
	meets := map[cluster.OperatorID][]cluster.OperatorID{}
	for _, s := range sessions {
		for _, other := range s.Parties() {
			if a.conns.Operators[other.ID].Sequence == a.head.Operators[other.ID].Sequence {
				continue
			}
			for _, m := range s.Parties() {
				meets[m.ID] = cluster.Union(meets[m.ID], []cluster.OperatorID{other.ID})
			}
		}
	}
	ids := slices.Collect(maps.Keys(meets))
	calls.Ask(a.conns, keyapi.Meet, ids, func(id cluster.OperatorID, ask calls.Asker[manifest.OperatorRecord, keyapi.None]) {
		for _, other := range meets[id] {
			ask(id, a.conns.Operators[other], calls.Ignore)
		}
	})
	for _, s := range sessions {
		for _, m := range s.Parties() {
			if err := a.conns.Failure(m.ID); err != nil {
				s.markAbsent(m, err)
			}
		}
	}
}

// markAbsent excludes an operator that does not join the session. If that is a newcomer, the attempt fails, since another
// can be named in its place.
func (s *session) markAbsent(m manifest.Member, err error) {
	s.Exclude(m.ID, err)
	switch {
	case !s.Members.Has(m.ID) || s.Former.Has(m.ID) || s.MakesKey():
	case s.Generation == 0:
		s.job.Err = errors.New("a member does not take part: bring it back, or replace it")
	default:
		s.job.Err = errors.New("a new member does not take part: bring it back, or give the move up with `splitkey pool discard`")
	}
}

func (s *session) open(ask calls.Asker[keyapi.Opening, keyapi.Joining]) {
	for place, m := range s.Parties() {
		opening := s.opening
		if s.imported != nil {
			opening.Import = &s.imported[place]
		}
		ask(m.ID, opening, func(joining keyapi.Joining, err error) {
			if err != nil {
				s.markAbsent(m, err)
				return
			}
			s.requests = append(s.requests, s.PassRequests(m.ID, joining.Requests)...)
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

// checkMembers follows open, by when each member has said what it runs.
func (s *session) checkMembers(roster manifest.Roster, versions calls.Versions) {
	if s.imported != nil {
		s.job.Err = cmp.Or(s.job.Err, CheckImport(roster, s.Members.IDs(), versions))
	}
}

func (s *session) takesPart(request dkg.DealRequest) bool {
	return slices.Contains(s.Dealing(), request.Dealer) && slices.Contains(s.Holding(), request.From)
}

func (s *session) deal(ask calls.Asker[dkg.DealRequest, dkg.SealedDeal]) {
	for _, request := range s.requests {
		if !s.takesPart(request) {
			continue
		}
		ask(request.Dealer, request, func(sealed dkg.SealedDeal, err error) { s.hearDeal(request, sealed, err) })
	}
	s.sealed, s.requests = make([]dkg.SealedDeal, 0, len(s.requests)), nil
}

func (s *session) hearDeal(request dkg.DealRequest, sealed dkg.SealedDeal, err error) {
	switch {
	case err != nil:
		if s.CheckRequest(request) {
			s.Exclude(request.Dealer, err)
		}
	case !s.isChecked && s.MayPass(request, &sealed):
		s.sealed = append(s.sealed, sealed)
	default:
		if s.check(); s.HearSealed(request, sealed) {
			s.sealed = append(s.sealed, sealed)
		}
	}
}

func (s *session) receive(ask calls.Asker[dkg.SealedDeal, []byte]) {
	for i := range s.sealed {
		sealed := &s.sealed[i]
		if !s.takesPart(sealed.Request) {
			continue
		}
		ask(sealed.Request.From, *sealed, func(disclosed []byte, err error) {
			if err == nil && len(disclosed) == 0 {
				return
			}
			switch s.check(); {
			case s.unsound[i]:
			case err != nil:
				s.Exclude(sealed.Request.From, err)
			default:
				s.HearDisclosure(*sealed, disclosed)
			}
		})
	}
}

func (s *session) store(ask calls.Asker[keyapi.Choice, keyapi.Receipt]) {
	choice := keyapi.Choice{Session: s.Name, Dealers: s.Choose()}
	for _, id := range s.Holding() {
		ask(id, choice, excludeOnError(s, id, func(r keyapi.Receipt) { s.HearReceipt(id, r.Sharing, r.Signature) }))
	}
}

// conclude copies the result of a session, and the faults that were seen, into its job.
func (s *session) conclude() {
	j := s.job
	if j.Err == nil {
		j.sharing, j.receipts, j.Err = s.Close()
	}
	if j.Err != nil {
		s.check() // for evidence in deals that no member has got
	}
	j.Faults = append(j.Faults, s.Faults...)
}

// whyAbort returns why a session should not go on, or nil.
//
// A member that gets no share counts as faulty until the next resharing, however briefly it was away. So a session leaves
// one out only if the staker has allowed that. Unasked, only a retry may, and only if more than a threshold of members
// still get a share. Even then the committee must lose nothing by it: the member is a proved cheat, or a faulty member
// leaves. Otherwise one liar could keep a dead member in its seat.
func (a *attempt) whyAbort(s *session) error {
	if err := s.Err(); err != nil || s.MakesKey() {
		return err
	}
	holding := s.Holding()
	if s.Generation == 0 && len(holding) < len(s.Members) {
		return errors.New("a member does not take part: bring it back, or replace it")
	}
	lacking := slices.DeleteFunc(s.Members.IDs(), func(id cluster.OperatorID) bool {
		return slices.Contains(holding, id) || slices.Contains(a.Without, id)
	})
	refuse := func(id cluster.OperatorID, harm string) error {
		return fmt.Errorf("%s would get no share, and the committee would %s; "+
			"bring it back, replace it, or accept that with --without %[1]s", a.conns.Operators[id].Name, harm)
	}
	if len(lacking) > 0 && (!a.retry || len(holding) == s.Members.Threshold()) {
		// With only a threshold of shares, any one holder could block the validator's duties, resharing and exit for good.
		return refuse(lacking[0], "have none to spare")
	}
	lacking = slices.DeleteFunc(lacking, func(id cluster.OperatorID) bool { return a.hasCheated(s, id) })
	if len(lacking) > 0 && !a.dropsFaultyMember(s) {
		return refuse(lacking[0], "bear one fault less")
	}
	return nil
}

func (a *attempt) hasCheated(s *session, id cluster.OperatorID) bool {
	return a.Folder.IsCheat(a.conns.Operators[id].Identity) ||
		slices.ContainsFunc(s.Faults, func(f dkg.Fault) bool { return f.Operator == id && f.Evidence != nil })
}

// dropsFaultyMember reports whether a former member leaves that its peers have accused, or that fails us.
func (a *attempt) dropsFaultyMember(s *session) bool {
	return s.job.order.ByRule() || slices.ContainsFunc(s.Former, func(m manifest.Member) bool {
		fails := slices.ContainsFunc(s.Faults, func(f dkg.Fault) bool { return f.Operator == m.ID })
		return !s.Members.Has(m.ID) && (fails || a.conns.Failure(m.ID) != nil || a.Folder.IsCheat(m.Identity))
	})
}
