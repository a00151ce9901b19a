package coordinator_test

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

// route is how an order gets from its command to the log.
type route struct {
	byDraft, byWallet bool
	isSlow            bool // the guardian takes ten minutes, and the wallet all the time that it is given
	hasRival          bool // another folder gets a mandate in first
}

// routedOrder is a command, and what the pool must show after it.
type routedOrder struct {
	name  string
	give  func(*coordinator.Pool) error
	holds func(*coordinator.Pool) bool
}

func (w *world) routedOrders() []routedOrder {
	ctx, made := w.Context(), w.create(four)[0]
	const later = 100_000
	return []routedOrder{
		{"policy", func(p *coordinator.Pool) error {
			return errorOf(p.SetPolicy(ctx, 0, func(policy *manifest.Policy) { policy.FeeRecipient = duty.Address{7} }))
		}, func(p *coordinator.Pool) bool {
			return p.State().PolicyAt(manifest.Digest{}, later).FeeRecipient == duty.Address{7}
		}},
		{"own policy", func(p *coordinator.Pool) error {
			return errorOf(p.ChangeOwnPolicy(ctx, nil, 0, func(own *manifest.OwnPolicy) { own.FeeRecipient = duty.Address{8} }))
		}, func(p *coordinator.Pool) bool {
			return p.State().PolicyAt(made.ValidatorID, later).FeeRecipient == duty.Address{8}
		}},
		{"rule", func(p *coordinator.Pool) error {
			return p.SetRule(ctx, mandate.AutoReplacePolicy{Spares: []id{4}, After: time.Hour, Pause: time.Hour})
		}, func(p *coordinator.Pool) bool { return p.State().Rule != nil }},
		{"delay", func(p *coordinator.Pool) error { return p.SetDelay(ctx, 72*time.Hour) },
			func(p *coordinator.Pool) bool { return p.State().Delay == 72*time.Hour }},
		{"address", func(p *coordinator.Pool) error { return p.AddWithdrawalAddress(ctx, duty.Address{9}) },
			func(p *coordinator.Pool) bool { return len(p.Waiting()) == 1 }},
		{"cancel", func(p *coordinator.Pool) error { return errorOf(p.Cancel(ctx, nil)) },
			func(p *coordinator.Pool) bool {
				return len(p.Waiting()) == 0 && len(p.State().WithdrawalAddresses()) == 1
			}},
		{"bar", func(p *coordinator.Pool) error { return p.Bar(ctx, []id{4}) },
			func(p *coordinator.Pool) bool { return len(p.Barred()) == 1 }},
		{"lift", func(p *coordinator.Pool) error { return p.LiftBar(ctx, []id{4}) },
			func(p *coordinator.Pool) bool { return len(p.Barred()) == 0 }},
		{"delegate", func(p *coordinator.Pool) error { return errorOf(p.Delegate(ctx, delegation(1, 1))) },
			func(p *coordinator.Pool) bool { return p.OwnDelegation() != nil }},
		{"revoke", func(p *coordinator.Pool) error { return errorOf(p.Revoke(ctx, nil)) },
			func(p *coordinator.Pool) bool { return len(p.Delegations()) == 0 }},
		{"vouch", func(p *coordinator.Pool) error { return errorOf(p.Vouch(ctx)) },
			func(p *coordinator.Pool) bool { return p.State().Vouched > 0 }},
		{"hot key", func(p *coordinator.Pool) error { return errorOf(p.ReplaceHotKey(ctx, vault.Light)) },
			func(p *coordinator.Pool) bool {
				return p.State().HotKey.Key != p.Definition().HotKey && p.CheckHotKey() == nil
			}},
	}
}

// sendByDeadline is sendExported in the last epoch that the command has named.
func (w *world) sendByDeadline(err error) {
	w.Helper()
	if exported, isExported := errors.AsType[*sender.ExportedError](err); isExported && exported.Expiry > w.epoch() {
		w.pass(exported.Expiry - w.epoch())
	}
	w.sendExported(err)
}

// take gives an order once. A rival acts at the last moment before the order's record is sent.
func (w *world) take(r route, order routedOrder, rival func()) error {
	w.pool.Payment.ExportTo = ""
	if r.byWallet {
		w.pool.Payment.ExportTo = w.path("transactions.json")
	} else {
		w.at("sending", 1, rival)
	}
	records := w.laneLength()
	err := order.give(w.pool)
	if r.byDraft {
		file := w.signOffline(err)
		w.equal(order.name+": records and effect of a draft", []any{w.laneLength(), order.holds(w.pool)}, []any{records, false})
		if r.isSlow {
			time.Sleep(10 * time.Minute)
		}
		err = w.pool.Apply(w.Context(), file)
	}
	if !r.byWallet {
		return err
	}
	if rival(); r.isSlow {
		w.sendByDeadline(err)
	} else {
		w.sendExported(err)
	}
	return w.pool.ReadLog(w.Context())
}

func TestAnOrderMeansTheSameOnEachRoute(t *testing.T) {
	t.Parallel()
	for i := range 12 {
		r := route{byDraft: i%2 == 1, byWallet: i%4 > 1, isSlow: i/4 == 1, hasRival: i/4 == 2}
		t.Run(fmt.Sprintf("%+v", r), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				orders, other := w.routedOrders(), w.open(w.copyFolder("rival", folder.KeyFile))
				if r.byDraft {
					w.sendGuardianAway()
				}
				for number, order := range orders {
					label := map[string]string{"round": strconv.Itoa(number)}
					err := w.take(r, order, func() {
						if r.hasRival {
							w.ok(other.CorrectLabels(w.Context(), 1, label))
						}
					})
					if r.hasRival && (r.byDraft || r.byWallet) && !order.holds(w.pool) { // only a command with the guardian drafts anew
						w.equal(order.name+": refused as stale", r.byWallet || errors.Is(err, poolstate.ErrStale), true)
						err = w.take(r, order, func() {})
					}
					w.ok(err)
					w.equal(order.name+" holds", order.holds(w.pool), true)
					if r.hasRival {
						w.equal(order.name+": the rival's change", w.pool.State().Placement.Corrected(1), label)
					}
				}
			})
		})
	}
}

func TestAWalletsDeadlineIsThatOfANamedEpoch(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.pool.Payment.ExportTo = w.path("transactions.json")
		from := w.epoch() + 7
		w.sendByDeadline(errorOf(w.pool.SetPolicy(w.Context(), from, func(p *manifest.Policy) { p.FeeRecipient = duty.Address{7} })))
		w.ok(w.pool.ReadLog(w.Context()))
		w.equal("fee recipient", w.pool.State().PolicyAt(manifest.Digest{}, from).FeeRecipient, duty.Address{7})
	})
}

// finishBy runs a command that deals or signs until it is done, and does what each stop asks for.
func (w *world) finishBy(r route, command func(signed *mandatefile.File) (*report.Outcome, error)) {
	w.Helper()
	var signed *mandatefile.File
	for range 5 {
		outcome, err := command(signed)
		_, isUnsigned := errors.AsType[*coordinator.UnsignedError](err)
		switch {
		case isUnsigned && r.byDraft && signed == nil:
			signed = w.signOffline(err)
		case !coordinator.IsHandedOn(err) || isUnsigned || !r.byWallet:
			w.done(outcome, err)
			return
		case r.isSlow:
			w.sendByDeadline(err)
		default:
			w.sendExported(err)
		}
	}
	w.Fatal("the command comes to no end")
}

func TestAValidatorsLifeIsTheSameOnEachRoute(t *testing.T) {
	t.Parallel()
	for i := range 9 {
		r, isDelegated := route{byDraft: i%3 == 1, byWallet: i > 2, isSlow: i > 5}, i%3 == 2
		t.Run(fmt.Sprintf("%+v delegated %v", r, isDelegated), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				ctx, records := w.Context(), 2
				if isDelegated {
					w.delegate(delegation(2, 2))
					records += 2 // the delegation, and its exits
				} else if r.byDraft {
					w.sendGuardianAway()
				}
				if r.byWallet {
					w.pool.Payment.ExportTo = w.path("transactions.json")
				}
				w.plan(four, four)
				w.finishBy(r, func(signed *mandatefile.File) (*report.Outcome, error) {
					if signed == nil {
						return w.pool.Create(ctx)
					}
					if err := w.pool.Apply(ctx, signed); err != nil {
						return nil, err
					}
					return w.pool.ResumeOrdered(ctx, signed.Mandates...)
				})
				var exits []deposits.Exit
				w.finishBy(r, func(signed *mandatefile.File) (outcome *report.Outcome, err error) {
					exits, outcome, err = w.pool.SignMandatedExits(ctx, nil, cmp.Or(signed, new(mandatefile.File)).Mandates)
					return outcome, err
				})
				w.equal("certificates, deposits, exits and records",
					[]int{len(w.certificates()), len(w.deposits("pool")), len(exits), w.laneLength()}, []int{2, 2, 2, records})
			})
		})
	}
}
