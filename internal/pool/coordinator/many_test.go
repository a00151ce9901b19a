package coordinator_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// manyKeys is enough for a glance.
const manyKeys = 36

func (w *world) createMany() {
	w.pool.AtOnce = 10
	w.plan(slices.Repeat([][]id{four}, manyKeys)...)
	w.equal("done", w.done(w.pool.Create(w.Context())).Done, manyKeys)
}

func TestManyKeysGetTheirDepositsAndTheirFileAFewAtATime(t *testing.T) {
	shape{operators: 4, capacity: 2 * manyKeys}.run(t, func(w *world) {
		w.createMany()
		path := w.path("pool", folder.ClusterFile)
		isWhole := func(count int) {
			w.Helper()
			w.equal("deposits and certificates", []int{len(w.deposits("pool")), len(w.certificates())}, []int{count, count})
			w.equal("the file is its own text form", bytes.Equal(must(os.ReadFile(path)), w.clusterFile().Text()), true)
		}
		isWhole(manyKeys)

		// An edit that keeps the size must not be copied.
		receipts := w.certificates()[20].Receipts
		w.ok(os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), must(receipts[0].MarshalText()), must(receipts[1].MarshalText()), 1), 0o600))
		w.create(four)
		isWhole(manyKeys + 1)

		index := must(os.ReadFile(path + clusterfile.IndexSuffix))
		index[7]++
		w.ok(os.WriteFile(path+clusterfile.IndexSuffix, index, 0o600))
		w.create(four)
		isWhole(manyKeys + 2)
	})
}

func TestAGlanceGivesTheStatusThatASurveyDoes(t *testing.T) {
	shape{operators: 5, capacity: 2 * manyKeys}.run(t, func(w *world) {
		w.createMany()
		var refuses atomic.Bool
		var surveyed atomic.Int64
		w.intercept(w.everyone(), func(_ id, step string, questions []codec.Raw, honest answerer) ([]codec.Raw, []error) {
			answers, refusals := honest(questions)
			if step == keyapi.Survey.Name {
				surveyed.Add(int64(len(questions)))
			}
			if step == keyapi.Glance.Name && refuses.Load() {
				refusals[0] = errors.New("no")
			}
			return answers, refusals
		})
		compare := func(when string, mostSurveyed int64) {
			w.Helper()
			surveyed.Store(0)
			glanced := w.status().Validators
			w.equal(when+": few are surveyed", surveyed.Load() <= mostSurveyed, true)
			refuses.Store(true)
			defer refuses.Store(false)
			w.equal(when, glanced, w.status().Validators)
		}
		compare("at first", 0)
		w.imported()
		compare("with an imported key", 4)
		w.done(w.pool.Replace(w.Context(), 1))
		compare("with two generations", 5*(manyKeys+1))
		w.eraseOldShares()
		w.create([]id{2, 3, 4, 5})
		compare("after the erasure", manyKeys)
		w.nodes[2].kill()
		compare("with a silent member", manyKeys)
		w.loseShares(3)
		compare("with lost shares", 5*(manyKeys+2))
	})
}

func TestACommitteeThatAgreesOnAFalseSignatureFailsOnlyItsOwnKey(t *testing.T) {
	for _, step := range []keyapi.Step[keyapi.SwitchRequest, []byte]{keyapi.ProveSwitch, keyapi.SignDeposit} {
		t.Run(step.Name, func(t *testing.T) {
			inWorld(t, 8, func(w *world) {
				partial := wholeKeys(1)[0].Secret.SignPartial(tbls.Hash(nil))
				falsify(w, four, step, func(_ id, _ keyapi.SwitchRequest, answer *[]byte) { *answer = partial[:] })
				w.plan(four, []id{5, 6, 7, 8})
				o := must(w.pool.Create(w.Context()))
				w.equal("done, failed and deposits", []int{o.Done, len(o.Failed), len(w.deposits("pool"))}, []int{1, 1, 1})
			})
		})
	}
}

func TestADamagedIndexDropsNoCertificateThatOnlyTheFileHas(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		old := w.store()
		w.create(four, four, four)
		path := w.path("pool", folder.ClusterFile) + clusterfile.IndexSuffix
		index := must(os.ReadFile(path))
		for _, m := range four {
			w.nodes[m].kill()
		}
		w.restoreBesideClusterFile(old)
		index[0] ^= 1
		w.ok(os.WriteFile(path, index, 0o600))
		w.equal("certificates", len(w.clusterFileAfterResume().Validators), 3)
	})
}

func TestACommandWaitsForAsLongAsHandoversKeepComing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const keys = 6
		w.create(slices.Repeat([][]id{four}, keys)...)
		var turns sync.Map // the one key of each epoch
		for _, n := range w.nodes {
			n.hasTimeFor.Store(new(func(key tbls.PublicKey) bool {
				first, _ := turns.LoadOrStore(w.epoch(), key)
				return first == key
			}))
		}
		w.equal("done", w.refresh().Done, keys)
	})
}

// The refresh first finishes the new keys, and then reshares them. So each key has two jobs that could sign its deposit.
func TestKeysThatOneCommandFinishesAndResharesGetOneDepositEach(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four, four, four)
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = w.pool.Create(ctx) })
		w.pool.AtOnce = 2
		w.equal("done", w.refresh().Done, 3)
		w.equal("generation and deposits", []int{int(w.certificates()[0].Generation), len(w.deposits("pool"))}, []int{1, 3})
	})
}
