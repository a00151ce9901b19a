package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// loseNewestShare stands for an old disk, whose owner has heard of the certificate again.
func (w *world) loseNewestShare(key tbls.PublicKey, operators ...id) {
	for _, m := range operators {
		w.nodes[m].change(func(c *sharedb.Contents) {
			c.Change(key, func(v *sharedb.ValidatorShares) { v.Newest().Share = nil })
		})
	}
}

func TestARetiredNewcomerGetsNoShareByAnEarlierMandate(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		ctx := w.Context()
		key := w.create(four)[0].PublicKey
		w.ok(w.pool.SetWitnesses(ctx, []id{1, 2, 3, 6}))
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Replace(ctx, 4, 5)) })
		w.ok(w.pool.Apply(ctx, w.bothKeys().mandates(poollog.Order{Retire: []id{5}})))
		_, _ = w.pool.Resume(ctx)
		if len(w.nodes[5].shares(key)) > 0 {
			w.Error("the retired operator has got a share")
		}
	})
}

func TestAnOpenReplacementOutlastsDealingLostSharesAgain(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		key := w.create(four)[0].PublicKey
		w.done(w.refresh(), nil)
		w.pass(1)
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Replace(ctx, 4, 5)) })
		w.loseNewestShare(key, 1, 2)
		for range 3 {
			must(w.pool.Resume(ctx))
			w.pass(1)
		}
		if got := w.signers(w.pool.Validators()[0]); !slices.Equal(got, []id{1, 2, 3, 5}) {
			w.Errorf("%v hold the key", got)
		}
	})
}

// Every new member has proved its share. Two then get back an old vault, before the others look again.
func TestNoOldShareIsErasedOnAProofThatAFaultHasOutdated(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		first := w.create(four)[0]
		w.done(w.refresh(), nil)
		w.pass(1)
		w.eraseWhatIsProved()
		time.Sleep(slotLength)
		w.loseNewestShare(first.PublicKey, 1, 2)
		w.eraseWhatIsProved()
		if holders := w.signers(first); len(holders) < 3 {
			w.Errorf("the key is lost: only %v have an old share, and two have a new one", holders)
		}
	})
}

// One member holds up the proofs until the epoch has ended, in each attempt that asks it. The third does not.
func TestOneStallingMemberDoesNotUseUpAJobsAttempts(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.pool.Timeout = epochLength
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if of == 4 && !toPool && asksFor(b, keyapi.Prove.Name) {
				time.Sleep(epochLength + time.Second)
			}
			return nil
		})
		w.done(w.refresh(), nil)
	})
}

// Members sign only with a generation's latest certified sharing, whatever they hold of an earlier one.
func TestAnImportIsDealtAgainIfOnlyAnEarlierDealingHasItsShares(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		key := keys[0].Secret.PublicKey()
		w.done(w.importKeys(keys, 0))
		first := map[id]sharedb.ValidatorShares{}
		for _, m := range []id{1, 2} {
			first[m] = w.nodes[m].stored().Validators[key]
		}
		w.loseNewestShare(key, 1, 2)
		w.done(w.importKeys(keys, 0))
		for m, backup := range first {
			w.nodes[m].change(func(c *sharedb.Contents) { c.Validators[key] = backup })
			w.nodes[m].restart()
		}
		w.pass(1)
		w.done(w.importKeys(keys, 0))
		for m, n := range w.nodes {
			if n.stored().Validators[key].Newest().Share == nil {
				w.Errorf("operator %d has no share to sign with", m)
			}
		}
	})
}
