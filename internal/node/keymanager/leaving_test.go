package keymanager_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/sharesync"
)

func TestATopUpTakesAFinalMandate(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.create(1, 2, 3, 4)
		topUp := mandate.TopUp{ValidatorID: d.ValidatorID, Key: mandate.BLS(d.PublicKey), Credentials: d.Credentials, Gwei: 1e9}
		request := keyapi.TopUpRequest{TopUp: topUp, Sharing: d.Digest()}
		p.order(mandate.Order{TopUp: []mandate.TopUp{topUp}})
		p.refused("takes a mandate", refusal(ask(p.call(1), keyapi.TopUp, request)))
		p.awaitFinal()
		must(ask(p.call(1), keyapi.TopUp, request))
		request.Gwei++
		p.refused("takes a mandate", refusal(ask(p.call(1), keyapi.TopUp, request)))
	})
}

// The first deposit that reaches the chain chooses the withdrawal address.
func TestAnImportedKeyIsToppedUpOnlyOnceOurNodeKnowsItAndUnderItsOwnValidatorID(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.finalisesAtOnce().logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		topUp := func(validatorID manifest.Digest) error {
			credentials := testpool.Create(nil).Create.Credentials
			order := mandate.TopUp{ValidatorID: validatorID, Key: mandate.BLS(d.PublicKey), Credentials: credentials, Gwei: 1e9}
			p.order(mandate.Order{TopUp: []mandate.TopUp{order}})
			p.ticks(1)
			return refusal(ask(p.call(1), keyapi.TopUp, keyapi.TopUpRequest{TopUp: order, Sharing: d.Digest()}))
		}
		p.refused("could be its first deposit", topUp(d.ValidatorID))
		p.op[1].poll()
		p.ok(topUp(d.ValidatorID))

		// Whoever has the whole key can log it as a new key too.
		validatorID := p.orderKey(4, 5, 6, 7)
		p.log(&dealt{Sharing: p.Deal(validatorID, d.whole).Sharing, whole: d.whole, expiry: p.State.Expiry(time.Now())})
		p.refused("no share of it", topUp(validatorID))
	})
}

func TestASeatIsFreedByOurNodeAndErasedOnlyWithAFinalMandateToo(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.create(1, 2, 3, 4)
		poll := func(number id, paidOut ...tbls.PublicKey) (holds, seated bool) {
			m := p.op[number]
			p.ok((&sharesync.WithdrawalFollower{
				ShareDB: m.db, LogOf: m.Final, Chain: p.chain, Now: time.Now, Log: slog.New(slog.DiscardHandler),
				Withdrawn: func(context.Context, []tbls.PublicKey) ([]tbls.PublicKey, error) { return paidOut, nil },
			}).Poll(p.Context()))
			return m.holds(d), len(m.stored().Taken()) > 0
		}
		p.order(mandate.Order{Free: []mandate.Named{p.State.Validator(d.ValidatorID).Named()}})
		if holds, seated := poll(1, d.PublicKey); !holds || seated {
			p.Errorf("on its node's word alone it holds its share: %v, and counts its seat: %v", holds, seated)
		}
		p.awaitFinal()
		if holds, seated := poll(1); !holds || !seated {
			p.Errorf("on the mandate alone it holds its share: %v, and counts its seat: %v", holds, seated)
		}
		if holds, _ := poll(1, d.PublicKey); holds {
			p.Error("with both it still holds its share")
		}
	})
}
