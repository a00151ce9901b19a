package coordinator

import (
	"errors"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

var errOpenStop = errors.New("it was not reshared, since its stop is open: finish that with `splitkey pool stop`, " +
	"or withdraw it with `splitkey pool discard`")

// refuseOpenStops returns a failed job for each validator that the command would reshare but for its open stop, which
// a mandate would replace. It comes last in a draft, since choose uses up the candidates' room.
func (m *mover) refuseOpenStops() (refused []*job) {
	for _, v := range filter(m.validators(), func(v *validator) bool { return m.scope[v.Ticket] && v.Stopping() }) {
		if last := m.lastJob(v.Ticket); last != nil && last.err != nil {
			continue
		}
		if members, err := m.choose(v); members != nil || err != nil {
			refused = append(refused, &job{ticket: v.Ticket, generation: v.GenerationToStop(), err: errOpenStop})
		}
	}
	return refused
}

var errStalledStop = errors.New("it was not reshared, since its stop is unfinished. Its members keep their shares, " +
	"and may sign: run `splitkey pool stop` again")

// refuseStalledStops fails each key whose stop is logged and has no certificate, if over f of its last members still
// have shares. The log counts no seat of such a key, so the command would pass over it in silence.
func (m *mover) refuseStalledStops(concerns func(lastMembers []cluster.OperatorID) bool) error {
	lastMembers := func(v *validator) []cluster.OperatorID { return v.Generations[newest(v)-1].Members }
	stalled := filter(m.stopped(), func(v *validator) bool { return m.stopCertificate(v) == nil && concerns(lastMembers(v)) })
	if len(stalled) == 0 {
		return nil
	}
	if err := m.survey(m.ctx, stalled); err != nil {
		return err
	}
	var refused []*job
	for _, v := range stalled {
		holders := filter(lastMembers(v), func(id cluster.OperatorID) bool {
			h := m.holdings[v.Ticket][id]
			return h != nil && len(h.Shares) > 0
		})
		if m.stopCertificate(v) == nil && len(holders) > cluster.Tolerated(len(lastMembers(v))) {
			refused = append(refused, &job{ticket: v.Ticket, generation: newest(v), err: errStalledStop})
		}
	}
	return m.run(refused)
}
