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

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

var leavingHistories = flag.Uint64("leaving", 1, "how many histories to run in which validators leave")

// The cases that a sweep of leaving validators must meet.
const (
	caseHistoryExported = "leaving: a history is exported"
	caseStopAfterMove   = "leaving: a reshared key is stopped"
	caseStopStalls      = "leaving: a stop is in the log, and its command gets no history"
	caseStopDropped     = "leaving: a takeover drops a stop"
	caseStopRestored    = "leaving: a member of a stopped key loses its limit"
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

	withTakeover := d.oneIn(6) || *takeovers
	for i := range 3 + d.IntN(4) {
		if withTakeover && i == 2 {
			w.locked(func() { w.takeoverBegun = true })
			w.act("takeover", d.split())
		}
		if d.oneIn(6) {
			w.locked(func() { w.payOutOne(d) })
		}
		kind := pick(d, "stop", "stop", "stop", "stop", "free", "free", "free-blindly", "refresh", "replace", "")
		w.act(kind, d.split())
	}
	w.mend(d.split())
	w.finishStops(d.split())
	w.sleep(2 * epochLength)

	end()
	w.running.Wait()
	w.checkOneCommittee()
	w.checkExports()
	w.report(t, seed)
}

func leavingCases() []string {
	return []string{
		caseHistoryExported, caseStopAfterMove, caseStopStalls, caseStopDropped, caseStopRestored,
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
	var secrets []*tbls.SecretKey
	for _, key := range keys {
		secrets = append(secrets, key.Secret)
	}
	return task{fmt.Sprint("stop ", len(keys)),
		func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) {
			histories, outcome, err := p.Stop(ctx, secrets)
			w.locked(func() {
				for _, secret := range secrets {
					w.noteStop(secret.PublicKey(), histories)
				}
			})
			return outcome, err
		}}
}

func (w *world) noteStop(key tbls.PublicKey, histories map[tbls.PublicKey]duty.Watermark) {
	watermark, exported := histories[key]
	if !exported {
		if w.everLogged(key, (*poollog.Validator).Stopped) {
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
		if err := p.ReadLog(ctx); err != nil || len(p.Validators()) == 0 {
			return err
		}
		c := p.Validators()[choice%len(p.Validators())]
		order := poollog.Order{Free: []poollog.Named{{Ticket: c.Ticket, PublicKey: c.PublicKey}}}
		mandates, err := poollog.Draft(p.State(), order)
		if err != nil {
			return err
		}
		poollog.SignAll(mandates, must(coordinator.LoadGuardianKey(w.guardianFile(), password)))
		return p.Apply(ctx, mandates)
	})
}

// everLogged reports whether something held of a key after any decided entry, dropped or not.
func (w *world) everLogged(key tbls.PublicKey, holds func(*poollog.Validator) bool) bool {
	for _, state := range w.log.states {
		for _, v := range state.Validators {
			if v.PublicKey == key && holds(v) {
				return true
			}
		}
	}
	return false
}

func isFreed(v *poollog.Validator) bool { return v.Freed }

// mayHaveLeft reports whether the pool need no longer bring a key back.
func (w *world) mayHaveLeft(key tbls.PublicKey) bool {
	return w.everLogged(key, (*poollog.Validator).HasLeft)
}

// mayBeErased reports whether a key may lose its threshold of shares. That takes the certificate of its stop, or else
// a mandate. checkErasures then holds each member to its own node's word.
func (w *world) mayBeErased(key tbls.PublicKey) bool {
	isCertifiedStop := func(s *sharing) bool { return s.IsStop() }
	return slices.ContainsFunc(w.keys.byKey[key], isCertifiedStop) || w.everLogged(key, isFreed)
}

// checkErasures looks at the validators that have gone from a vault with no fault.
func (w *world) checkErasures(o *operator, before *sharedb.Contents) {
	for key := range before.Validators {
		if _, kept := o.contents.Validators[key]; kept {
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
// last members are gone or a takeover has dropped entries of the key.
func (w *world) finishStops(d dice) {
	for _, whole := range w.wholeKeys {
		key := whole.Secret.PublicKey()
		owed := false
		w.locked(func() {
			v := w.log.latest.Validators[manifest.ImportTicket(key)]
			owed = v != nil && v.Stopped() && !w.cases[caseLogEnded] && len(w.log.dropped(key)) == 0 &&
				!w.overFGone(v.Generations[len(v.Generations)-2].Members)
		})
		var err error
		for round := 0; owed && round < mostRounds; round++ {
			err = w.newCommand(pick(d, w.copies...), w.stop([]coordinator.WholeKey{whole}), d).run()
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
		if len(w.leaving.exported[key]) == 0 || w.cases[caseImportedTwice] {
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
	if slices.ContainsFunc(w.log.dropped(s.PublicKey), func(o poollog.Outcome) bool { return o.Sharing == s.digest }) {
		w.cameUp(caseStopDropped)
	}
}

func (w *world) checkUnderHistory(old *sharing, epoch, source duty.Epoch, history export) {
	if epoch < history.watermark.Target && source <= history.watermark.Source {
		return
	}
	if w.faultyMembers(old.Members, sharedb.NameOf(&old.Sharing)) > f(len(old.Members)) {
		w.cameUp(caseTooManyForgot)
		return
	}
	if w.signsBlindly(old, epoch, history.watermark) {
		return
	}
	w.fail("two committees: %v could sign in epoch %d with source %d, and in epoch %d its owner got the history %+v",
		old, epoch, source, history.epoch, history.watermark)
}
