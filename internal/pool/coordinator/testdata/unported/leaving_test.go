package coordinator_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// Withdrawn is the word of a node that shows every validator as paid out.
func (w *world) Withdrawn(_ context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) {
	return keys, nil
}

// followWithdrawals has each running operator ask its node once. Only these operators' nodes show withdrawals.
func (w *world) followWithdrawals(seeing ...id) {
	for m, n := range w.nodes {
		p := n.current()
		if p == nil {
			continue
		}
		follower := keymanager.WithdrawalFollower{
			ShareDB: p.ShareDB, LogOf: p.Logs.State, Chain: w.chain, Now: time.Now, Log: slog.New(slog.DiscardHandler),
			Withdrawn: func(context.Context, []tbls.PublicKey) ([]tbls.PublicKey, error) { return nil, nil },
		}
		if slices.Contains(seeing, m) {
			follower.Withdrawn = w.Withdrawn
		}
		w.ok(follower.Poll(w.Context()))
	}
}

// importedAndSigning returns a key that has passed its doppelganger check, and its certificate.
func (w *world) importedAndSigning() (*tbls.SecretKey, *manifest.Certificate) {
	keys := oneKey()
	w.done(w.importKeys(keys, 0))
	w.pass(3)
	w.clearDoppelgangerChecks()
	return keys[0].Secret, w.certificateOf(keys[0].Secret.PublicKey())
}

// stop returns the key's history, or the zero watermark.
func (w *world) stop(secret *tbls.SecretKey) (duty.Watermark, error) {
	histories, outcome, err := w.pool.Stop(w.Context(), []*tbls.SecretKey{secret})
	if err == nil {
		err = outcome.Err()
	}
	return histories[secret.PublicKey()], err
}

// stoppedUnder fails unless the disks of a threshold of the members keep a generation under a history.
func (w *world) stoppedUnder(c *manifest.Certificate, history duty.Watermark) {
	w.Helper()
	stopped := 0
	for _, member := range c.Members.IDs() {
		if limit, stored := w.nodes[member].limit(c); stored && history.Covers(limit) {
			stopped++
		}
	}
	if stopped < c.Members.Threshold() {
		w.Fatalf("the owner has the history %+v, and only %d members keep under it", history, stopped)
	}
}

// orderBlindly has the guardian sign an order that no command would draft.
func (w *world) orderBlindly(order poollog.Order, owned ...*tbls.SecretKey) error {
	w.ok(w.pool.ReadLog(w.Context()))
	mandates, err := poollog.Draft(w.pool.State(), order)
	if err != nil {
		return err
	}
	w.signAsOwner(mandates, owned)
	poollog.SignAll(mandates, must(coordinator.LoadGuardianKey(w.path("pool.guardian"), password)))
	return w.pool.Apply(w.Context(), mandates)
}

func (w *world) signAsOwner(mandates []poollog.Mandate, secrets []*tbls.SecretKey) {
	owned := map[manifest.Digest]*tbls.SecretKey{}
	for _, secret := range secrets {
		owned[manifest.ImportTicket(secret.PublicKey())] = secret
	}
	for i := range mandates {
		w.ok(mandates[i].SignAsOwner(owned))
	}
}

// logFalseSharing has a thief of the hot key close an open move with a digest that nobody holds.
func (w *world) logFalseSharing(move poollog.Move) {
	outcome := poollog.Outcome{
		Ticket: move.Ticket, PublicKey: move.PublicKey, Generation: move.Generation,
		Sharing: manifest.Digest{1}, Watermark: w.nextWatermark(),
	}
	w.ok(w.hotKey().append(poollog.Change{Sharings: []poollog.Outcome{outcome}}))
}

func TestNoCrashExportsAHistoryThatTheMembersDoNotKeep(t *testing.T) {
	everyCrash(t, 4, []id{0, 2}, func(w *world, c crash) bool {
		secret, old := w.importedAndSigning()
		happened := c.during(w, func() {
			if history, _ := w.stop(secret); history != (duty.Watermark{}) {
				w.stoppedUnder(old, history)
			}
		})
		if got := w.signers(old); len(got) != 4 {
			w.Fatalf("before the stop takes effect, only %v hold their shares", got)
		}
		history := must(w.stop(secret))
		w.stoppedUnder(old, history)
		w.pass(1)
		w.eraseOldShares()
		w.reopen(nil)
		if again := must(w.stop(secret)); again != history || len(w.signers(old)) > 0 {
			w.Errorf("a new store gets the history %+v for %+v, and %v hold shares", again, history, w.signers(old))
		}
		return happened
	})
}

func TestAStopNeedsTheWholeKeyAndIsForGood(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		forged := must(poollog.NewStop(w.pool.State().Pool, oneKey()[0].Secret, 1))
		forged.Ticket = old.Ticket
		forged.PublicKey = old.PublicKey
		w.refused("lacks the proof", w.orderBlindly(poollog.Order{Stop: []poollog.Stop{forged}}))
		foreign := must(poollog.NewStop(manifest.Digest{1}, secret, 1))
		w.refused("lacks the proof", w.orderBlindly(poollog.Order{Stop: []poollog.Stop{foreign}}))
		early := must(poollog.NewStop(w.pool.State().Pool, secret, 0))
		w.refused("in generation 1", w.orderBlindly(poollog.Order{Stop: []poollog.Stop{early}}))
		toNobody := poollog.Move{Ticket: old.Ticket, PublicKey: old.PublicKey, Generation: 1}
		w.refused("", w.orderBlindly(poollog.Order{Reshare: []poollog.Move{toNobody}}))

		must(w.stop(secret))
		onward := poollog.Move{Ticket: old.Ticket, PublicKey: old.PublicKey, Generation: 2, Members: four}
		w.refused("was stopped", w.orderBlindly(poollog.Order{Reshare: []poollog.Move{onward}}))
		_, err := w.importKeys([]coordinator.WholeKey{{Secret: secret}}, 0)
		w.refused("cannot be imported again", err)
		for m, n := range w.nodes {
			limit, _ := n.stored().Limit(sharedb.NameOf(&old.Sharing))
			if limit.Allows(old.Members) || len(n.stored().Taken()) > 0 {
				w.Errorf("operator %d would hand the stopped generation over again, or keeps its seat", m)
			}
		}
		if status := w.status(); len(status.Validators) > 0 || len(status.Departed[0].Holding) != 4 {
			w.Errorf("the status is %+v", status)
		}
	})
}

func TestTooFewHandoversExportNoHistory(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.cutAt(keyapi.Handover.Name, []id{3, 4}, func() {
			if history, err := w.stop(secret); err == nil || history != (duty.Watermark{}) {
				w.Fatalf("two handovers give the history %+v", history)
			}
		})
		w.pass(2)
		w.eraseOldShares()
		if departed := w.status().Departed[0]; departed.StopsAt != 0 || len(w.signers(old)) != 4 {
			w.Fatalf("the status is %+v, and %v hold shares", departed, w.signers(old))
		}
		w.fails("with the keystore", must(w.pool.Resume(w.Context())))
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}

func TestAStopDoesNotClearAKeyThatIsLiveElsewhere(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		detected := sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: 1}
		for _, m := range four {
			w.setDoppelganger(m, detected)
		}
		must(w.stop(secret))
		for m, n := range w.nodes {
			if n.stored().Validators[old.PublicKey].Doppelganger != detected {
				w.Errorf("operator %d would sign beside the other client until the stop takes effect", m)
			}
		}
	})
}

func TestAStopIsNotOrderedWhileItWouldStall(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		w.cutAt(keyapi.Survey.Name, []id{3, 4}, func() {
			_, err := w.stop(secret)
			w.refused("nothing was changed", err)
		})
		w.done(w.pool.Refresh(w.Context(), nil))
		_, err := w.stop(secret)
		w.refused("takes effect only in epoch", err)
		w.pass(1)
		w.stoppedUnder(w.pool.Validators()[0], must(w.stop(secret)))
	})
}

func TestErasingTakesBothAMandateAndTheMembersOwnNode(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.create(four)[0]
		w.followWithdrawals(four...)
		if len(w.signers(c)) != 4 || len(w.nodes[1].stored().Taken()) > 0 {
			w.Fatalf("on their nodes' word, %v keep their shares, and operator 1 its seat", w.signers(c))
		}
		// The pool's node now lies, and so do two members, or their nodes.
		w.followWithdrawals(1, 4)
		freeing := must(w.pool.Free(w.Context(), nil))
		if len(freeing.Freed) > 0 || freeing.Unconfirmed != 1 || len(w.nodes[2].stored().Taken()) != 1 {
			w.Fatalf("two members' word gives %+v, or a seat stays free after its node's word has changed", freeing)
		}
		w.ok(w.orderBlindly(poollog.Order{Free: []poollog.Named{{Ticket: c.Ticket, PublicKey: c.PublicKey}}}))
		w.followWithdrawals(1)
		if got := w.signers(c); !slices.Equal(got, []id{2, 3, 4}) {
			w.Fatalf("%v keep their shares", got)
		}
		if disputing := w.status().Departed[0].Disputing; len(disputing) != 3 {
			w.Errorf("the status names %v", disputing)
		}
		exits, outcome, err := w.pool.SignExits(w.Context(), nil)
		if w.done(outcome, err); len(exits) != 1 {
			w.Error("a validator that was freed by mistake cannot exit")
		}
	})
}

func TestNoCrashKeepsAFreedSeat(t *testing.T) {
	everyCrash(t, 4, []id{0, 2}, func(w *world, c crash) bool {
		old := w.create(four)[0]
		w.followWithdrawals(four...)
		happened := c.during(w, func() { _, _ = w.pool.Free(w.Context(), nil) })
		must(w.pool.Free(w.Context(), []tbls.PublicKey{old.PublicKey}))
		time.Sleep(time.Second)
		w.followWithdrawals(four...)
		if got := w.signers(old); len(got) > 0 {
			w.Fatalf("%v keep their shares", got)
		}
		// Each operator has room for one validator.
		if made := w.create(must(w.pool.ChooseCommittees([]int{4}))...); len(made) != 1 || made[0] == old {
			w.Errorf("the pool has %d validators", len(made))
		}
		return happened
	})
}

// registry is a node that shows every validator as active, with some credentials.
type registry struct {
	*world
	credentials deposit.Credentials
}

func (r registry) Validators(
	_ context.Context, keys []tbls.PublicKey,
) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	known := map[tbls.PublicKey]beacon.ValidatorState{}
	for _, key := range keys {
		known[key] = beacon.ValidatorState{Status: "active_ongoing", Credentials: r.credentials}
	}
	return known, nil
}

func (w *world) topUp(credentials deposit.Credentials) (*coordinator.Outcome, error) {
	w.pool.Beacon = registry{w, credentials}
	_, outcome, err := w.pool.TopUp(w.Context(), nil, 2*deposit.GweiPerEther)
	return outcome, err
}

func TestNoCrashWritesATopUpTwice(t *testing.T) {
	everyCrash(t, 4, []id{0, 2}, func(w *world, c crash) bool {
		made := w.create(four)[0]
		happened := c.during(w, func() { _, _ = w.topUp(made.Credentials) })
		w.done(w.topUp(made.Credentials))
		paths := must(filepath.Glob(w.path("pool", coordinator.TopUpsDir, "*", "*")))
		var written []deposit.Data
		w.ok(json.Unmarshal(must(os.ReadFile(paths[0])), &written))
		want := made.Deposit()
		want.Gwei = 2 * deposit.GweiPerEther
		if len(paths) != 1 || len(written) != 1 || written[0].Message != want {
			w.Fatalf("the files are %v, and the first has %+v", paths, written)
		}
		w.ok(written[0].Verify())
		return happened
	})
}

func TestATopUpGoesToTheSameAddress(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.create(four)[0]
		thiefs := must(deposit.NewCredentials(deposit.Execution, duty.Address{9}))
		_, err := w.topUp(thiefs)
		w.refused("THE CHAIN PAYS IT OUT TO", err)
		topUp := poollog.TopUp{Ticket: c.Ticket, PublicKey: c.PublicKey, Credentials: thiefs, Gwei: 1e9}
		w.refused("must name its withdrawal address", w.orderBlindly(poollog.Order{TopUp: []poollog.TopUp{topUp}}))
		conn := w.hotKey().connect(1)
		w.refused("takes a mandate", ask(conn, keyapi.TopUp, keyapi.TopUpRequest{TopUp: topUp, Sharing: c.Digest()}))

		// The log lets the guardian order an import of any key, and an import's top-up has any address.
		topUp.Ticket = manifest.ImportTicket(c.PublicKey)
		move := poollog.Move{Ticket: topUp.Ticket, PublicKey: c.PublicKey, Members: four}
		w.ok(w.orderBlindly(poollog.Order{Import: &poollog.Import{Moves: []poollog.Move{move}}}))
		w.logFalseSharing(move)
		w.ok(w.orderBlindly(poollog.Order{TopUp: []poollog.TopUp{topUp}}))
		w.refused("no share", ask(conn, keyapi.TopUp, keyapi.TopUpRequest{TopUp: topUp, Sharing: c.Digest()}))
	})
}

func TestAnImportedKeyGetsNoFirstDepositFromItsMembers(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		_, c := w.importedAndSigning()
		credentials := must(deposit.NewCredentials(deposit.Compounding, duty.Address{9}))
		w.fails("could be its first deposit", must(w.topUp(credentials)))
		for _, n := range w.nodes {
			n.change(func(contents *sharedb.Contents) {
				contents.Change(c.PublicKey, func(v *sharedb.ValidatorShares) { v.Indexed = true })
			})
		}
		w.done(w.topUp(credentials))
	})
}

func TestNoCrashShortensTheDelayOfAWithdrawalAddress(t *testing.T) {
	everyCrash(t, 4, []id{0, 2}, func(w *world, c crash) bool {
		options := coordinator.ValidatorOptions{Withdrawal: duty.Address{9}}
		happened := c.during(w, func() { _ = w.pool.AddWithdrawalAddress(w.Context(), options.Withdrawal) })
		w.ok(w.pool.AddWithdrawalAddress(w.Context(), options.Withdrawal))
		w.refused("do not lead to", w.pool.Plan([][]id{four}, options))
		time.Sleep(poolDelay + time.Minute)
		w.ok(w.pool.AddWithdrawalAddress(w.Context(), options.Withdrawal))
		w.ok(w.pool.Plan([][]id{four}, options))
		if len(w.pool.State().WithdrawalAddresses()) != 2 {
			w.Errorf("the addresses are %v", w.pool.State().WithdrawalAddresses())
		}
		return happened
	})
}

func TestAThiefOfTheHotKeyCannotKeepAnOwnerFromLeaving(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.orderStop(secret)
		w.logFalseSharing(poollog.Move{Ticket: old.Ticket, PublicKey: old.PublicKey, Generation: 1})
		w.fails("run `splitkey pool stop`", must(w.pool.Resume(w.Context())))
		w.pass(1)
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}
