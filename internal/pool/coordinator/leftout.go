package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A member that gets no share counts as faulty until the next resharing, however briefly it was away.

// whyAbort returns why a session should not go on, or nil. A resharing may leave a member with no share if the staker
// allowed that with --without. So may an import, once the log has fixed its members.
//
// Unasked, only a retry may, and only if more than a threshold of members still get a share. Even then the committee
// must lose nothing by it: the member is a proved cheat, or a faulty member leaves. Otherwise one liar could keep a dead
// member in its seat.
func (a *attempt) whyAbort(s *sessionState) error {
	if err := s.Err(); err != nil || s.MakesKey() {
		return err
	}
	holding := s.Holding()
	if s.Previous == nil && !s.listFixed && len(holding) < len(s.Members) {
		return errors.New("a member does not take part: bring it back, or replace it")
	}
	lacking := slices.DeleteFunc(s.Members.IDs(), func(id cluster.OperatorID) bool {
		return slices.Contains(holding, id) || slices.Contains(a.Without, id)
	})
	refuse := func(id cluster.OperatorID, harm string) error {
		return fmt.Errorf("%s would get no share, and the committee would %s; "+
			"bring it back, replace it, or accept that with --without %[1]s", a.record(id).Name, harm)
	}
	if len(lacking) > 0 && (!a.retry || len(holding) == s.Members.Threshold()) {
		// With only a threshold of shares, any one holder could block the validator's duties, resharing and exit for
		// good.
		return refuse(lacking[0], "have none to spare")
	}
	lacking = filter(lacking, func(id cluster.OperatorID) bool { return !a.hasCheated(s.Faults, id) })
	if len(lacking) > 0 && !a.dropsFaultyMember(s) {
		return refuse(lacking[0], "bear one fault less")
	}
	return nil
}

func (p *Pool) hasCheated(faults []dkg.Fault, id cluster.OperatorID) bool {
	return p.isCheat(id) ||
		slices.ContainsFunc(faults, func(f dkg.Fault) bool { return f.Operator == id && f.Evidence != nil })
}

// dropsFaultyMember reports whether a former member leaves that its fellows have accused, or that fails us.
func (a *attempt) dropsFaultyMember(s *sessionState) bool {
	if s.Previous == nil {
		return false
	}
	if v := a.validatorOf(s.job); v != nil && v.Open.ByRule() {
		return true
	}
	return slices.ContainsFunc(s.Previous.Members, func(m manifest.Member) bool {
		fails := slices.ContainsFunc(s.Faults, func(f dkg.Fault) bool { return f.Operator == m.ID })
		return !s.Members.Has(m.ID) && (fails || !a.conns.reachable(m.ID) || a.isCheat(m.ID))
	})
}

// leftOut returns the members to which a finished job has given no share, though nobody allowed that.
func (p *Pool) leftOut(j *job) (ids []cluster.OperatorID) {
	if !j.isResharing() || j.certificate.IsStop() {
		return nil
	}
	for place, m := range j.certificate.Members {
		hasReceipt := j.certificate.Receipts[place] != manifest.Signature{}
		if !hasReceipt && !slices.Contains(p.Without, m.ID) && !p.hasCheated(j.faults, m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}
