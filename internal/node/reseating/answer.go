package reseating

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

var (
	errNotFinal = errors.New("that generation is not final here")
	errNoKey    = errors.New("we have no leanXMSS key of the validator")
	errNoSeat   = errors.New("the caller has no seat of that leanXMSS key")
)

// secretsIn returns what we have for a generation. It has no coin or veil keys unless we sign in that generation.
func (k *key) secretsIn(generation uint32) *txmss.Secrets {
	if secrets := k.holding.Advanced(k.lineups).Secrets(generation); secrets != nil {
		return secrets
	}
	return &txmss.Secrets{Seat: k.holding.Seat, Masks: k.holding.Masks}
}

// Prove serves keyapi.CheckSeat, by a pool's final log.
func (a *Agent) Prove(log *poolstate.State, caller manifest.Key, q keyapi.SeatChallenge) (none keyapi.SeatProof, _ error) {
	k := a.find(a.ShareDB.Contents(), log, q.ValidatorID)
	if k == nil || k.logged.Generation(q.Generation) == nil {
		return none, errNotFinal
	}
	if k.holding == nil {
		hasCaller := func(g poolstate.Generation) bool { return log.Committee(g.Members).PlaceOf(caller) >= 0 }
		if slices.ContainsFunc(k.logged.Generations, hasCaller) {
			a.mu.Lock()
			a.told[k.validatorID] = true
			a.mu.Unlock()
			wait.Signal(a.woken)
		}
		return none, errNoKey
	}
	seat, hasSat := k.lineups.SeatOf(caller)
	if !hasSat {
		return none, errNoSeat
	}
	answer := prove(k.secretsIn(q.Generation), k.holding.Seat, seat, q.Challenge, a.self)
	answer.HasTable = a.hasTable(k.holding)
	return answer, nil
}

// prove also covers the prover's identity, since a leaver and its successor have the same seat.
func prove(s *txmss.Secrets, prover, verifier txmss.Seat, challenge [32]byte, identity manifest.Key) keyapi.SeatProof {
	challenge = txmss.Key(challenge).Derive("prover", identity[:])
	return keyapi.SeatProof{
		Masks: s.Masks.Prove(prover, verifier, challenge),
		Coins: s.Coins.Prove(prover, verifier, challenge),
		Veils: s.Veils.Prove(prover, verifier, challenge),
	}
}

// Give serves keyapi.FetchSeat, by a pool's final log. The connection must have ML-KEM.
func (a *Agent) Give(log *poolstate.State, caller manifest.Key, q keyapi.GenerationName) (none keyapi.SeatSecrets, _ error) {
	k := a.find(a.ShareDB.Contents(), log, q.ValidatorID)
	switch {
	case k == nil || k.logged.Generation(q.Generation) == nil:
		return none, errNotFinal
	case k.holding == nil:
		return none, errNoKey
	case k.lineups.Index(q.Generation) < 0 || q.Generation < k.holding.Seatings[0].Generation:
		return none, errNoSeat // a leaver that has erased its part gets no other
	}
	seat, sits := k.lineups[k.lineups.Index(q.Generation)].SeatOf(caller)
	if !sits {
		return none, errNoSeat
	}
	h, secrets := k.holding, k.secretsIn(q.Generation).For(seat)
	return keyapi.SeatSecrets{
		Certificate: h.Certificate, Possession: h.Possession, VRFSeed: h.VRFSeed,
		Masks: secrets.Masks, Coins: secrets.Coins, Veils: secrets.Veils,
	}, nil
}
