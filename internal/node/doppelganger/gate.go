package doppelganger

import (
	"errors"

	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// Gate returns why an import's check must not pass, however quiet the key has been. A nil Gate passes nothing.
type Gate func(imported *sharedb.CertifiedShare) error

func (g Gate) check(imported *sharedb.CertifiedShare) error {
	if g == nil {
		return errors.New("nothing tells us of other imports of it")
	}
	return g(imported)
}

// ByLogs returns the Gate that looks for other imports of the key in the pools' logs. It needs a fresh head of each.
func ByLogs(env keyenv.Env) Gate {
	return func(imported *sharedb.CertifiedShare) error {
		if err := env.CheckFreshHead(imported.Pool); err != nil {
			return err
		}
		log := env.Logs.Head(imported.Pool)
		if log == nil {
			return keyenv.ErrNoLog
		}
		// The owner imports again because the key has signed since, or still does.
		v := log.Validator(imported.ValidatorID)
		if imported.Generation < v.LastImportUpTo(v.NextGeneration()) {
			return errors.New("its pool's log has a later import of it, whose certificate we lack")
		}
		// Its switch may have a longer history, and may lie just past our head.
		if v.NextGeneration() > imported.Generation && v.Open != nil && v.Open.Kind == poolstate.Import {
			return errors.New("its pool has ordered a later import of it, and must finish that or run `splitkey pool discard`")
		}
		return env.CheckNoOtherPoolHas(imported.Pool, imported.PublicKey)
	}
}
