package coordinator

import "errors"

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
			refused = append(refused, &job{ticket: v.Ticket, err: errOpenStop})
		}
	}
	return refused
}
