package histories

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/tier"
	poolfolder "github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

var leavingHistories = flag.Uint64("leaving", 1, "how many histories to run in which validators leave")

// The cases that a sweep of leaving validators must meet.
const (
	caseHistoryExported = "leaving: a history is exported"
	caseStopAfterMove   = "leaving: a reshared key is stopped"
	caseStopStalls      = "leaving: a stop is in the log, and its command gets no history"
	caseStopRestored    = "leaving: a member of a stopped key loses its limit"
	caseStopForgotten   = "leaving: no vault knows a stopped key"
	caseFreedErased     = "leaving: a member erases a key that is paid out"
	caseFalseWithdrawal = "leaving: a node shows an active key as paid out"
	caseFreedActive     = "leaving: the guardian frees an active key"
)

// leavingWatch is what has left the pool, or the chain.
type leavingWatch struct {
	exported map[tbls.PublicKey][]export
	paidOut  map[tbls.PublicKey]bool
	liar     *beaconNode // shows every key as paid out; nil stands for the pool's node
	lying    bool
}

// export is a history that a command has given to a key's owner.
type export struct {
	watermark duty.Watermark
	epoch     duty.Epoch
}

// TestHistoriesOfLeaving mixes stops and freeings with the other commands, under the same faults.
func TestHistoriesOfLeaving(t *testing.T) {
	tier.Quick(t)
	for seed := *firstSeed; seed < *firstSeed+*leavingHistories; seed++ {
		passed := t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			synctest.Test(t, func(t *testing.T) { runLeavingHistory(t, seed) })
		})
		if !passed {
			return
		}
	}
}

func runLeavingHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 1))}
	ctx, end := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())
	w.locked(func() {
		w.leaving.lying = d.oneIn(2)
		w.leaving.liar = pick(d, nil, pick(d, w.operators...).node, pick(d, w.operators...).node)
	})
	_ = w.newCommand(w.copies[0], importKeys(pick(d, w.sizes...), w.wholeKeys), d).run()
	if d.oneIn(3) {
		_ = w.newCommand(w.copies[0], create(pick(d, w.sizes...), 1), d).run()
	}
	w.sleep(2*epochLength + d.upTo(4*epochLength))

	for range 3 + d.IntN(4) {
		if d.oneIn(6) {
			w.locked(func() { w.payOutOne(d) })
		}
		kind := pick(d, "stop", "stop", "stop", "stop", "free", "free", "free-blindly", "refresh", "replace", "")
		w.act(kind, d.split())
	}
	w.mend(d.split())
	w.sleep(2 * epochLength)

	end()
	w.running.Wait()
	w.checkOneCommittee()
	w.checkExports()
	w.report(t, seed)
}

func leavingCases() []string {
	return []string{
		caseHistoryExported, caseStopAfterMove, caseStopStalls, caseStopRestored,
		caseFreedErased, caseFalseWithdrawal, caseFreedActive, caseCheatHandsOver, caseHandoverRefused,
		caseOfSuccess("stop"), caseOfSuccess("free"),
	}
}

func (w *world) payOutOne(d dice) {
	keys := slices.SortedFunc(maps.Keys(w.log.sharings), tbls.PublicKey.Compare)
	if len(keys) > 0 {
		key := pick(d, keys...)
		w.leaving.paidOut[key] = true
		w.tell("the chain pays %s out", short(key))
	}
}

func (n *beaconNode) liesAboutWithdrawals() bool {
	liar := n.w.leaving.liar
	return n.w.leaving.lying && (liar == n || liar == nil && n.whose == thePools)
}

func (*beaconNode) Accounts(context.Context, []duty.ValidatorIndex, ...beacon.ValidatorStatus) ([]beacon.Account, error) {
	return nil, nil
}

// Withdrawn draws no dice, and notes no case unless it lies.
func (n *beaconNode) Withdrawn(_ context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	if n.lie == noAnswer {
		return nil, errors.New("connection refused")
	}
	if n.liesAboutWithdrawals() {
		n.w.cameUp(caseFalseWithdrawal)
		return keys, nil
	}
	isActive := func(key tbls.PublicKey) bool { return !n.w.leaving.paidOut[key] }
	return slices.DeleteFunc(slices.Clone(keys), isActive), nil
}

// stop counts each history as exported, even if its command has crashed: the owner may have read it.
func (w *world) stop(keys []coordinator.WholeKey) task {
	secrets := secretsOf(keys)
	return task{name: fmt.Sprint("stop ", len(keys)),
		do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			histories, outcome, err := p.Stop(ctx, secrets)
			w.locked(func() {
				for _, secret := range secrets {
					w.noteStop(secret.PublicKey(), histories)
				}
			})
			return outcome, err
		}}
}

func secretsOf(keys []coordinator.WholeKey) (secrets []*tbls.SecretKey) {
	for _, key := range keys {
		secrets = append(secrets, key.Secret)
	}
	return secrets
}

func (w *world) noteStop(key tbls.PublicKey, histories map[tbls.PublicKey]duty.Watermark) {
	watermark, exported := histories[key]
	if !exported {
		if w.everLogged(key, (*poolstate.Validator).Stopped) {
			w.cameUp(caseStopStalls)
		}
		return
	}
	w.tell("the owner of %s gets the history %v", short(key), watermark)
	w.cameUp(caseHistoryExported)
	w.leaving.exported[key] = append(w.leaving.exported[key], export{watermark, w.epoch()})
}

var free = plain("free", func(ctx context.Context, p *coordinator.Pool) error {
	_, err := p.Free(ctx, nil)
	return err
})

// freeBlindly is a guardian that frees a validator without a look at the chain.
func (w *world) freeBlindly(choice int) task {
	return plain("blindly free", func(ctx context.Context, p *coordinator.Pool) error {
		if err := p.ReadLog(ctx); err != nil || p.State().Count() == 0 {
			return err
		}
		v := p.State().InOrder()[choice%p.State().Count()]
		drafts, err := p.State().Draft(time.Now(), mandate.Order{Free: []mandate.Named{v.Named()}})
		if err != nil {
			return err
		}
		file := &mandatefile.File{Mandates: drafts}
		check(file.Sign(must(poolfolder.LoadGuardianKey(w.guardianFile(), password))))
		return p.Apply(ctx, file)
	})
}

// everLogged reports whether something held of a key after any record, though a reorg may have dropped that.
func (w *world) everLogged(key tbls.PublicKey, holds func(*poolstate.Validator) bool) bool {
	for _, state := range w.log.ever {
		for v := range state.Validators() {
			if v.PublicKey == key && holds(v) {
				return true
			}
		}
	}
	return false
}

func isFreed(v *poolstate.Validator) bool { return v.Freed }

// mayHaveLeft reports whether the pool need no longer bring a key back.
func (w *world) mayHaveLeft(key tbls.PublicKey) bool {
	return slices.ContainsFunc(w.log.latest.InOrder(), func(v *poolstate.Validator) bool { return v.PublicKey == key && v.HasLeft() })
}

// mayBeErased reports whether a key may lose its threshold of shares. That takes the certificate of its stop, or else
// a mandate. checkErasures then holds each member to its own node's word.
func (w *world) mayBeErased(key tbls.PublicKey) bool {
	isCertifiedStop := func(s *sharing) bool { return s.IsStop() }
	return slices.ContainsFunc(w.keys.byKey[key], isCertifiedStop) || w.everLogged(key, isFreed)
}

// checkErasures looks at the validators that have gone from a vault with no fault.
func (w *world) checkErasures(o *operator, before *sharedb.Contents) {
	for key := range before.Validators.Keys {
		if _, kept := o.contents.Validators.Find(key); kept {
			continue
		}
		switch {
		case !w.everLogged(key, isFreed):
			w.fail("lost: %v erases %s with no mandate", o, short(key))
		case w.leaving.paidOut[key]:
			w.cameUp(caseFreedErased)
		case !o.node.liesAboutWithdrawals():
			w.fail("lost: %v erases %s, which its own node shows as active", o, short(key))
		}
	}
}

// finishStops is the third promise for a stop. Once the faults end, the owner gets its history, unless over f of the
// last members are gone.
func (w *world) finishStops(run func(task) error) {
	for _, whole := range w.wholeKeys {
		key := whole.Secret.PublicKey()
		owed := false
		w.locked(func() {
			v := w.log.latest.Validator(manifest.ImportID(key))
			owed = v != nil && v.Stopped() && (len(v.Generations) == 1 || !w.overFGone(v.Generations[len(v.Generations)-2].Members))
		})
		var err error
		for round := 0; owed && round < mostRounds; round++ {
			err = run(w.stop([]coordinator.WholeKey{whole}))
			owed = err != nil
			w.sleepToNextEpoch()
		}
		if owed {
			w.locked(func() { w.failStopped(key, fmt.Sprint("its owner gets no history: ", err)) })
		}
	}
}

// checkExports is the first promise for a stop. Every vote that any generation could sign lies under each history.
func (w *world) checkExports() {
	for key, sharings := range w.keys.byKey {
		if w.everLogged(key, isFreed) && !w.leaving.paidOut[key] {
			w.cameUp(caseFreedActive)
		}
		if len(w.leaving.exported[key]) == 0 {
			continue
		}
		for _, s := range sharings {
			w.noteCasesOfStop(s)
		}
		for epoch, source := range w.sources {
			for _, old := range w.signingIn(key, epoch) {
				for _, history := range w.leaving.exported[key] {
					w.checkUnderHistory(old, epoch, source, history)
				}
			}
		}
	}
}

func (w *world) noteCasesOfStop(s *sharing) {
	if !s.IsStop() {
		return
	}
	if s.Generation > 1 {
		w.cameUp(caseStopAfterMove)
	}
	if len(w.keys.forgot[sharedb.NameBefore(&s.Sharing)]) > 0 {
		w.cameUp(caseStopRestored)
	}
}

func (w *world) checkUnderHistory(old *sharing, epoch, source duty.Epoch, history export) {
	if epoch < history.watermark.Target && source <= history.watermark.Source {
		return
	}
	w.fail("two committees: %v could sign in epoch %d with source %d, and in epoch %d its owner got the history %+v",
		old, epoch, source, history.epoch, history.watermark)
}

func (n *beaconNode) Witnesses() []beacon.Witness {
	return n.w.ledger.Witnesses(ledger.Faultless)(n.w.spec)
}

func (*beaconNode) PQRegistrations(context.Context) ([]beacon.PQRegistration, error) { return nil, nil }

func (*beaconNode) RequestState(context.Context) (beacon.RequestState, error) {
	return beacon.RequestState{}, nil
}

func (*beaconNode) QueuedDeposits(context.Context) (beacon.DepositQueue, error) { return nil, nil }

func (*beaconNode) PooledExits(context.Context) (map[duty.ValidatorIndex]bool, error) {
	return nil, nil
}

func (*beaconNode) SignedDeposits(context.Context, []tbls.PublicKey, duty.Version) (map[tbls.PublicKey]bool, error) {
	return nil, nil
}
