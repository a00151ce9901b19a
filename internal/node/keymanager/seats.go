package keymanager

import (
	"errors"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/reseating"
)

func init() {
	serves(keyapi.CheckSeat, aLog, func(pc *poolConnection, q []keyapi.SeatChallenge) ([]keyapi.SeatProof, []error) {
		return keyapi.InTurn(func(q keyapi.SeatChallenge) (keyapi.SeatProof, error) {
			return pc.m.seats.Prove(pc.log.Final, pc.caller.key, q)
		})(q)
	})
	serves(keyapi.FetchSeat, aLog, func(pc *poolConnection, q []keyapi.GenerationName) ([]keyapi.SeatSecrets, []error) {
		return keyapi.InTurn(func(q keyapi.GenerationName) (none keyapi.SeatSecrets, _ error) {
			if !pc.isHybrid {
				return none, errors.New("these secrets need a connection with ML-KEM")
			}
			return pc.m.seats.Give(pc.log.Final, pc.caller.key, q)
		})(q)
	})
}

// IzarTrouble is something about a leanXMSS key that a person should know.
type IzarTrouble = reseating.Trouble

// IzarTroubles returns those of a pool's keys, or of all if its id is zero.
func (m *Manager) IzarTroubles(pool manifest.Digest) []IzarTrouble { return m.seats.Troubles(pool) }
