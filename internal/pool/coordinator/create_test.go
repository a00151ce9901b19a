package coordinator_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

func TestCreate(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		w.plan(four, seven)
		o := w.done(w.pool.Create(w.Context()))
		w.equal("done, resumed and recovered", []any{o.Done, o.Resumed, len(o.Recovered)}, []any{2, false, 0})
		deposits := w.deposits("pool")
		for i, c := range w.certificates() {
			w.equal("holders", w.holders(c), c.Members.IDs())
			w.equal("the deposit's key", deposits[i].PublicKey, c.PublicKey)
		}
		for _, record := range w.ledger.Records(w.pool.State().Lane.ID) {
			w.equal("a record is final", record.Final, true)
		}
		w.equal("records", w.laneLength(), 2)

		o = w.done(w.pool.Create(w.Context()))
		w.equal("a second run", []any{o.Done, o.Deposits, w.laneLength(), len(w.deposits("pool"))}, []any{0, "", 2, 2})
		w.equal("the earlier deposits", w.pool.EarlierDeposits(), []string{w.path("pool", "deposits", "1", "deposit_data.json")})
		w.allCanExit(2)
	})
}

func TestCreateSurvivesAKillAtEachStep(t *testing.T) {
	for _, kill := range []struct {
		step  string
		times int
	}{
		{"sending", 1}, {"waiting for a block", 1}, {"dealing", 1}, {"storing", 1}, {"proving", 1}, {"sending", 2},
		{"waiting for finality", 1}, {"saving", 1},
	} {
		t.Run(fmt.Sprint(kill), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.plan(four, four)
				w.killedAt(kill.step, kill.times, func(ctx context.Context) { _, _ = w.pool.Create(ctx) })
				o := w.done(w.pool.Create(w.Context()))
				w.equal("done, deposits and keys", []int{o.Done, len(w.deposits("pool")), len(w.certificates())}, []int{2, 2, 2})
				w.allCanExit(2)
			})
		})
	}
}

func TestAnAbsentMemberFailsOnlyItsOwnCommittees(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.plan(four, []id{2, 3, 4, 5})
		w.nodes[5].kill()
		o := must(w.pool.Create(w.Context()))
		w.equal("done, blamed and deposits", []any{o.Done, blamed(o), len(w.deposits("pool"))}, []any{1, []id{5}, 1})
		w.nodes[5].start()
		w.pass(1)
		w.pool = w.pool.With(coordinator.Options{})
		w.equal("done", w.done(w.pool.Resume(w.Context())).Done, 1)
		w.equal("deposits", len(w.deposits("pool")), 2)
	})
}

func TestNoDepositIsWrittenUntilEveryMemberHasConfirmedItsShare(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.at("waiting for finality", 1, w.nodes[4].kill)
		w.fails("too few of its members have confirmed", must(w.pool.Create(w.Context())))
		w.equal("deposits", len(w.deposits("pool")), 0)
		w.nodes[4].start()
		w.pass(1)
		w.equal("resumed", w.done(w.pool.Create(w.Context())).Resumed, true)
		w.equal("deposits", len(w.deposits("pool")), 1)
	})
}

func TestAFolderThatDidNotDealAKeyNeverWritesItsDepositAsFresh(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		o := w.done(w.open(w.copyFolder("copy", folder.KeyFile)).Create(w.Context()))
		w.equal("fresh and recovered", []int{len(w.deposits("copy")), len(o.Recovered)}, []int{0, 1})

		w.reopen(folder.StoreFile)
		o = w.done(w.pool.Create(w.Context()))
		w.equal("after the loss of the store", []any{o.Deposits, len(o.Recovered), len(w.deposits("pool"))}, []any{"", 1, 1})
	})
}

func TestTwoCopiesThatCreateAtOnceMakeEachKeyOnce(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four, four)
		rival := w.open(w.copyFolder("copy", folder.KeyFile, folder.StoreFile, folder.PayerFile))
		var both sync.WaitGroup
		for _, p := range []*coordinator.Pool{w.pool, rival} {
			both.Go(func() {
				if o, err := p.Create(w.Context()); err != nil || o.Done != 2 {
					w.Errorf("%v, with the error %v", o, err)
				}
			})
		}
		both.Wait()
		w.equal("keys and fresh deposits", []int{len(w.certificates()), len(w.deposits("pool")) + len(w.deposits("copy"))}, []int{2, 2})
	})
}

func TestACheatingDealerIsBarred(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.plan(four)
		w.nodes[4].cheats.Store(new("spoilt deals"))
		o := must(w.pool.Create(w.Context()))
		if len(o.Blamed) != 1 || o.Blamed[0].Operator.ID != 4 || o.Blamed[0].Evidence == "" {
			w.Fatalf("%v", o)
		}
		w.equal("barred for good", w.pool.FinalState().Placement.Barred(4), true)
		w.done(w.pool.Create(w.Context()))
		w.equal("members", w.certificates()[0].Members.IDs(), []id{1, 2, 3, 5})

		w.ok(w.pool.LiftBar(w.Context(), []id{4}))
		w.equal("barred", len(w.pool.Barred()), 0)
	})
}

func TestDiscard(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		w.plan(four)
		w.refused("are not made yet", w.pool.Plan([][]id{four}, planner.ValidatorOptions{}))
		w.equal("a plan", []int{must(w.pool.Discard(w.Context())), w.laneLength()}, []int{1, 2})

		// One key gets no switch, and the other loses a member before its deposit.
		w.plan(four, []id{1, 2, 3, 5})
		w.nodes[5].kill()
		w.at("waiting for finality", 1, w.nodes[4].kill)
		w.equal("done", must(w.pool.Create(w.Context())).Done, 0)
		w.equal("given up", must(w.pool.Discard(w.Context())), 2)
		status := w.status()
		w.equal("validators and planned", []int{len(status.Validators), status.Planned}, []int{1, 0})
	})
}

// In these tests a command runs long after its time, or from a stale folder, or its node passes on what it sees.

func TestAFolderCopiedWhileACreateWaitsWritesNoFreshDeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.at("waiting for finality", 1, w.takeImage)
		w.done(w.pool.Create(w.Context()))
		for _, name := range []string{folder.KeyFile, folder.PayerFile} {
			w.ok(os.Chmod(w.path("image", name), 0o600))
		}
		o := w.done(w.open("image").Create(w.Context()))
		w.equal("fresh in each, and recovered", []int{len(w.deposits("pool")), len(w.deposits("image")), len(o.Recovered)}, []int{1, 0, 1})
	})
}

func TestAFolderRestoredToItsOwnPathWritesNoFreshDeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.at("waiting for finality", 1, w.takeImage)
		w.done(w.pool.Create(w.Context()))
		w.restoreImage()
		o := w.done(w.pool.Create(w.Context()))
		w.equal("fresh and recovered", []int{len(w.deposits("pool")), len(o.Recovered)}, []int{0, 1})
	})
}

func TestAQuoteGivesTheNodeNoSealedRecord(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.pool.Execution = ledger.Connect(w.Context(), ledger.ChainID, http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
			body := must(io.ReadAll(r.Body))
			var asked struct {
				Method string
				Params []execution.Message
			}
			if _ = json.Unmarshal(body, &asked); asked.Method == "eth_estimateGas" {
				w.ledger.Submit(asked.Params[0].Call())
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			w.ledger.Node(poolsNode).ServeHTTP(answer, r)
		}))
		w.plan(four)
		w.pool.Payment.ExportTo = w.path("transactions.json")
		w.refused("nothing was sent", errorOf(w.pool.Create(w.Context())))
		w.pass(1)
		w.ok(w.pool.ReadLog(w.Context()))
		w.equal("the node has sent records, and the log's validators", []any{w.laneLength() > 0, len(w.pool.State().InOrder())}, []any{true, 0})
	})
}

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
