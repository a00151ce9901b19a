package coordinator_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The staker has tried a refresh first, and that can never be dealt.
func TestAnOpenResharingDoesNotKeepAnImportFromDealingLostSharesAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.pass(4)
		w.clearDoppelgangerChecks()
		w.loseNewestShare(keys[0].Secret.PublicKey(), 1, 2)
		w.fails("2 are left", must(w.pool.Refresh(w.Context(), nil)))
		if needs := w.status().Validators[0].Needs; needs != coordinator.NeedsImport {
			w.Errorf("the key needs %q", needs)
		}

		w.done(w.importKeys(keys, 0))
		w.pass(4)
		w.clearDoppelgangerChecks()
		w.signsWith(0)
		w.done(w.pool.Resume(w.Context()))
		w.pass(2)
		w.signsWith(1)
	})
}

// A second import was interrupted, and the committee has begun to sign. Operator 1 is back from a backup, and waits for
// that import. Operator 4 is dead, so the key can neither sign nor be reshared.
func TestAnInterruptedImportAndADeadMemberStrandNoKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		first := w.lowWatermark(keys)
		keys[0].History = duty.Watermark{Source: first.Source, Target: first.Target + 8}
		w.cutAt(keyapi.Commit.Name, nil, func() { must(w.importKeys(keys, 0)) })
		w.reopen(nil)
		logged := w.pool.State().ProvedHistory(w.theValidator().Ticket)
		keys[0].History = duty.Watermark{}
		w.pass(4)
		w.clearDoppelgangerChecks()
		w.setDoppelganger(1, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: first.Target})
		w.nodes[4].kill()
		w.pool.Without = []id{4}

		// Operator 4 may be back long before that history ends, and a renewal would stop the key until then.
		w.fails("no later start", must(w.importKeys(keys, 0)))
		w.pass(8)
		w.fails("have now stopped", must(w.importKeys(keys, 0)))
		if !w.lowWatermark(keys).Covers(logged) || w.checkOf(keys) != sharedb.DoppelgangerChecking {
			w.Errorf("the low watermark is %+v, and the check's state %v", w.lowWatermark(keys), w.checkOf(keys))
		}
		c := w.pool.Validators()[0]
		if w.pool.State().HasFullerImport(c.Ticket, c.ImportName()) {
			w.Error("the members still wait for a fuller import")
		}
	})
}

// loseAllButFirstShares has some members come back from backups that have a key's first shares, but not yet their
// certificate. The others have erased theirs after a refresh, and the store is lost.
func (w *world) loseAllButFirstShares(restored ...id) {
	w.plan(four)
	w.cutAt(keyapi.Commit.Name, nil, func() { must(w.pool.Create(w.Context())) })
	backups := map[id]backup{}
	for _, m := range restored {
		backups[m] = w.nodes[m].backUp()
	}
	w.done(w.pool.Resume(w.Context()))
	w.done(w.pool.Refresh(w.Context(), nil))
	w.pass(2)
	w.eraseOldShares()
	w.killEach(restored...)
	for _, m := range restored {
		w.nodes[m].restoreVault(backups[m])
	}
	w.startEach(restored...)
	w.reopen(nil)
	w.pass(2)
}

func TestFirstSharesAreCertifiedAgainIfAllLaterOnesAreLost(t *testing.T) {
	for name, restored := range map[string][]id{"all hold theirs": four, "one has erased its own": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.loseAllButFirstShares(restored...)
				w.done(w.pool.Resume(w.Context()))
				w.pass(2)
				w.signsWith(1)
			})
		})
	}
}

func TestFirstSharesAreCertifiedAgainBesideADeadMember(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.loseAllButFirstShares(1, 2, 3)
		w.nodes[4].kill()
		w.pool.Without = []id{4}
		_, _ = w.pool.Resume(w.Context()) // the status says what has come of it
		w.pass(2)
		if v := w.status().Validators[0]; !v.CanSign() {
			w.Errorf("the key cannot sign: %+v", v)
		}
		v := w.theValidator()
		first := w.nodes[1].stored().Validators[v.PublicKey].Latest(0)
		limit, isLimited := w.nodes[1].limit(&first.Certificate)
		if !first.Superseded && (!isLimited || !v.Generations[1].Sharings[0].Watermarks[0].Covers(limit)) {
			w.Error("the first shares may sign over the lost generation's watermark")
		}
	})
}

// Only a later certificate proves that a member has signed the first sharing. The hot key can log any digest.
func TestAMemberRepeatsNoReceiptThatItMayNeverHaveSigned(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		first := w.create(four)[0]
		shows := func(m id, digest manifest.Digest) bool {
			name := keyapi.SharingName{PublicKey: first.PublicKey, Digest: digest}
			return must(put(w.hotKey().connect(m), keyapi.Show, name)).Receipt != nil
		}
		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.pass(2)
		w.eraseOldShares()
		if !shows(1, first.Digest()) || shows(5, first.Digest()) || shows(1, manifest.Digest{1}) {
			w.Error("want a receipt from a first member, and only for the first sharing")
		}
	})
}

// While a key has no later generation, its first certificate still takes every member's receipt.
func TestNoFirstCertificateLacksAReceiptBeforeAResharing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.cutAt(keyapi.Commit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		short := *w.pool.Validators()[0]
		short.Receipts = slices.Clone(short.Receipts)
		short.Receipts[3] = manifest.Signature{}
		w.refused("1 members have not signed", errorOf(put(w.hotKey().connect(1), keyapi.Commit, short)))
		if len(w.nodes[1].stored().Validators) > 0 {
			w.Error("the member has taken the certificate")
		}
	})
}

// The member that has erased its share repeats no receipt then.
func TestFirstSharesAreCertifiedAgainAfterATakeover(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.loseAllButFirstShares(1, 2, 3)
		w.takeOver(coordinator.TakeoverOptions{})
		w.done(w.pool.Resume(w.Context()))
		w.pass(2)
		w.signsWith(1)
	})
}

// Neither fault stops the key by itself. Together they leave too few shares to sign, or to reshare.
func TestAnImportDealsAgainIfALostShareAndADeadMemberLeaveTooFew(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.pass(4)
		w.clearDoppelgangerChecks()
		w.loseNewestShare(keys[0].Secret.PublicKey(), 1)
		w.nodes[4].kill()

		// A member that is only silent may still sign, and new shares would stop the key for a check.
		height := w.pool.State().Height
		w.fails("--without", must(w.importKeys(keys, 0)))
		if w.pool.State().Height != height {
			w.Error("the import has logged something, although nobody has left the silent member out")
		}

		w.pool.Without = []id{4}
		w.done(w.importKeys(keys, 0))
		if w.checkOf(keys) != sharedb.DoppelgangerChecking {
			w.Errorf("the check's state is %v", w.checkOf(keys))
		}
		w.pass(4)
		w.clearDoppelgangerChecks()
		w.signsWith(0)
	})
}
