package keymanager

import (
	"errors"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

func init() {
	serves(keyapi.ShowIzarKey, nothing, func(pc *poolConnection, q []tbls.PublicKey) ([]keyapi.CeremonyStanding, []error) {
		return keyapi.InTurn(func(validator tbls.PublicKey) (keyapi.CeremonyStanding, error) {
			standing := pc.m.ceremonies.Show(pc.pool, pc.caller.key, validator)
			standing.Incomplete = standing.Certificate != nil && pc.m.seats.IsIncomplete(pc.pool, validator)
			standing.BackedUp = standing.Certificate != nil && pc.m.cfg.HasBackup != nil && pc.m.cfg.HasBackup(standing.Certificate.Key)
			return standing, nil
		})(q)
	})
	servesOne(keyapi.ListCeremonies, nothing, func(pc *poolConnection, _ keyapi.None) ([]keyapi.CeremonyProgress, error) {
		return pc.m.ceremonies.List(pc.pool), nil
	})
	servesOne(keyapi.BeginCeremony, freshLog, func(pc *poolConnection, q keyapi.CeremonyOrder) (none keyapi.None, _ error) {
		return none, pc.m.ceremonies.Begin(pc.log, q)
	})
	servesOne(keyapi.HaltCeremony, hotKey, func(pc *poolConnection, validator tbls.PublicKey) (none keyapi.None, _ error) {
		return none, pc.m.ceremonies.Halt(pc.pool, validator)
	})
	servesOne(keyapi.AdoptCertificate, hotKey, func(pc *poolConnection, c izarkey.Certificate) (none keyapi.None, _ error) {
		return none, pc.m.ceremonies.Adopt(pc.pool, &c)
	})
	servesOne(keyapi.EraseCeremony, hotKey, func(pc *poolConnection, validator tbls.PublicKey) (none keyapi.None, _ error) {
		return none, pc.m.ceremonies.Erase(pc.pool, validator)
	})
	servesOne(keyapi.JoinCeremony, nothing, func(pc *poolConnection, q keyapi.CeremonyCall) (none keyapi.None, err error) {
		// The callee's check is enough. A callee that lies can weaken only a connection that it reads anyway.
		if !pc.isHybrid {
			return none, errors.New("a ceremony needs a connection with ML-KEM")
		}
		pc.takeover, err = pc.m.ceremonies.Join(pc.pool, pc.caller.key, q)
		return none, err
	})
	servesOne(keyapi.FetchTable, aLog, func(pc *poolConnection, validator tbls.PublicKey) (none keyapi.None, err error) {
		pc.takeover, err = pc.m.ceremonies.SendTable(pc.log.Head, pc.caller.key, keyapi.TableRest{Validator: validator})
		return none, err
	})
	servesOne(keyapi.FetchTableFrom, aLog, func(pc *poolConnection, q keyapi.TableRest) (none keyapi.None, err error) {
		pc.takeover, err = pc.m.ceremonies.SendTable(pc.log.Head, pc.caller.key, q)
		return none, err
	})
	servesOne(keyapi.TakeProbe, nothing, func(pc *poolConnection, _ keyapi.None) (none keyapi.None, err error) {
		if !pc.kind().isOperator {
			return none, errors.New("only the pool's operators may probe us")
		}
		pc.takeover, err = pc.m.ceremonies.TakeProbe(pc.caller.key)
		return none, err
	})
	servesOne(keyapi.MeasureSpeed, hotKey, func(pc *poolConnection, peers []cluster.OperatorID) (keyapi.Speed, error) {
		return pc.m.ceremonies.Speed(pc.log.Head, peers)
	})
}

// servesOne is serves for a step that takes one question in a request.
func servesOne[Q, A any](s keyapi.Step[Q, A], needed needs, answer func(*poolConnection, Q) (A, error)) {
	serves(s, needed, func(pc *poolConnection, questions []Q) ([]A, []error) {
		answers, refusals := make([]A, len(questions)), make([]error, len(questions))
		if len(questions) == 1 {
			answers[0], refusals[0] = answer(pc, questions[0])
		} else {
			keyenv.RefuseAll(refusals, errors.New("this step takes one question at a time"))
		}
		return answers, refusals
	})
}

// Ceremonies returns the unfinished ceremonies of a pool, or of all if its id is zero.
func (m *Manager) Ceremonies(pool manifest.Digest) []keyapi.CeremonyProgress {
	return m.ceremonies.List(pool)
}
