package coordinator_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// keyOrder is a command about keys that exist.
type keyOrder struct {
	give func() (*report.Outcome, error)
	// apply is what `pool apply` does with its draft. If it is nil, that only sends it, and the command is given again.
	apply func(*mandatefile.File) (*report.Outcome, error)
	is    func(*mandate.Mandate) bool
	check func()
}

var keyOrders = map[string]func(*world) keyOrder{
	"import": func(w *world) keyOrder {
		keys := wholeKeys(1)
		return keyOrder{
			give:  func() (*report.Outcome, error) { return w.importKeys(keys) },
			is:    func(m *mandate.Mandate) bool { return m.Import != nil },
			check: func() { w.equal("holders", w.holders(w.certificates()[0]), four) },
		}
	},
	"stop": func(w *world) keyOrder {
		secret, old := w.importedAndSigning()
		return keyOrder{
			give: func() (*report.Outcome, error) {
				_, outcome, err := w.pool.Stop(w.Context(), []*tbls.SecretKey{secret})
				return outcome, err
			},
			is:    func(m *mandate.Mandate) bool { return len(m.Stop) > 0 },
			check: func() { w.stoppedUnder(old, must(w.stopKey(secret))) },
		}
	},
	"move": func(w *world) keyOrder {
		w.create(four)
		return keyOrder{
			give: func() (*report.Outcome, error) { return w.pool.Move(w.Context(), nil, []id{1, 2, 3, 5}) },
			apply: func(signed *mandatefile.File) (*report.Outcome, error) {
				if err := w.pool.Apply(w.Context(), signed); err != nil {
					return nil, err
				}
				return w.pool.ResumeOrdered(w.Context(), signed.Mandates...)
			},
			is:    func(m *mandate.Mandate) bool { return len(m.Reshare) > 0 },
			check: func() { w.equal("holders", w.holders(w.certificates()[0]), []id{1, 2, 3, 5}) },
		}
	},
	"top-up": func(w *world) keyOrder {
		made := w.create(four)[0]
		return keyOrder{
			give: func() (*report.Outcome, error) { return w.topUp(made.Credentials) },
			apply: func(signed *mandatefile.File) (*report.Outcome, error) {
				_, outcome, err := w.pool.ApplyTopUps(w.Context(), signed)
				return outcome, err
			},
			is: func(m *mandate.Mandate) bool { return len(m.TopUp) == 1 && m.TopUp[0].Gwei == 2*deposit.GweiPerEther },
			check: func() {
				paths := must(filepath.Glob(w.path("pool", folder.TopUpsDir, "*", "*")))
				w.equal("files and keys", []any{len(paths), must(deposits.KeysIn(paths[0]))}, []any{1, []tbls.PublicKey{made.PublicKey}})
			},
		}
	},
	"free": func(w *world) keyOrder {
		w.paidOut = []tbls.PublicKey{w.create(four, four)[0].PublicKey}
		w.followWithdrawals(four...)
		return keyOrder{
			give: func() (*report.Outcome, error) { return new(report.Outcome), errorOf(w.pool.Free(w.Context(), nil)) },
			apply: func(signed *mandatefile.File) (*report.Outcome, error) {
				return new(report.Outcome), w.pool.Apply(w.Context(), signed)
			},
			is: func(m *mandate.Mandate) bool { return len(m.Free) > 0 },
			check: func() {
				w.equal("published and departed", []int{len(w.certificates()), len(w.status().Departed)}, []int{1, 1})
			},
		}
	},
}

// follow gives an order, and does what each stop asks for. A rival acts just before each record is sent.
func (w *world) follow(r route, order keyOrder, rival func()) {
	if r.byWallet {
		w.pool.Payment.ExportTo = w.path("transactions.json")
	}
	var signed *mandatefile.File
	for run := range 9 {
		if !r.byWallet && run < 2 {
			w.at("sending", 1, rival)
		}
		var outcome *report.Outcome
		var err error
		if signed != nil && order.apply != nil {
			outcome, err = order.apply(signed)
		} else if signed != nil {
			err = w.pool.Apply(w.Context(), signed)
		}
		if err == nil && outcome == nil {
			outcome, err = order.give()
		}
		switch _, isUnsigned := errors.AsType[*coordinator.UnsignedError](err); {
		case isUnsigned && r.byDraft && signed == nil:
			if signed = w.signOffline(err); r.isSlow {
				time.Sleep(10 * time.Minute)
			}
		case r.hasRival && signed != nil && errors.Is(err, poolstate.ErrStale):
			signed = nil
		case !r.byWallet || !coordinator.IsHandedOn(err):
			w.done(outcome, err)
			return
		case r.isSlow:
			w.sendByDeadline(err)
		default:
			if run < 3 {
				rival()
			}
			w.sendExported(err)
		}
	}
	w.Fatal("the command comes to no end")
}

func TestAnOrderAboutKeysMeansTheSameOnEachRoute(t *testing.T) {
	t.Parallel()
	for name, prepare := range keyOrders {
		for i := range 12 {
			r := route{byDraft: i%2 == 1, byWallet: i%4 > 1, isSlow: i/4 == 1, hasRival: i/4 == 2}
			t.Run(fmt.Sprintf("%s %+v", name, r), func(t *testing.T) {
				inWorld(t, 5, func(w *world) {
					order, other, rivals := prepare(w), w.open(w.copyFolder("rival", folder.KeyFile)), 0
					if r.byDraft {
						w.sendGuardianAway()
					}
					w.follow(r, order, func() {
						if r.hasRival {
							rivals++
							w.ok(other.CorrectLabels(w.Context(), 1, map[string]string{"round": strconv.Itoa(rivals)}))
						}
					})
					order.check()
					var ours, theirs int
					for event, err := range w.pool.Events() {
						if w.ok(err); event.Void != nil || event.Entry.Mandate == nil {
							continue
						}
						if order.is(event.Entry.Mandate) {
							ours++
						} else if event.Entry.Mandate.Placement != nil {
							theirs++
						}
					}
					w.equal("our mandates, the rival's, and whether it acted", []any{ours, theirs, rivals > 0}, []any{1, rivals, r.hasRival})
				})
			})
		}
	}
}
