package survey

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// CheckLeavers takes back the erasure that a former member has confirmed, unless its part of the leanXMSS key is gone too.
// No resharing makes that part useless. keyed has the present generation of each validator with such a key.
func CheckLeavers(conns *calls.Conns, keyed map[*poolstate.Validator]uint32, said store.Erasures) {
	type leaver struct {
		seat            store.Seat
		key             tbls.PublicKey
		answered, holds bool
	}
	var leavers []*leaver
	for v, generation := range keyed {
		for _, id := range everMembers(v) {
			seat := store.Seat{ValidatorID: v.ValidatorID, Operator: id}
			if said[seat] > 0 && !slices.Contains(v.Generation(generation).Members, id) {
				leavers = append(leavers, &leaver{seat: seat, key: v.PublicKey})
			}
		}
	}
	calls.Ask(conns, keyapi.ShowIzarKey, leavers, func(l *leaver, ask calls.Asker[tbls.PublicKey, keyapi.CeremonyStanding]) {
		ask(l.seat.Operator, l.key, func(shown keyapi.CeremonyStanding, err error) {
			l.answered, l.holds = err == nil, shown.Certificate != nil
		})
	})
	for _, l := range leavers {
		if !l.answered {
			delete(said, l.seat)
		} else if l.holds {
			said[l.seat] = 0
		}
	}
}
