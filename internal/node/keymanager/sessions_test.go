package keymanager_test

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// One open move allows any number of sessions. Those of an import are the quickest to open.
func TestAHotKeysConnectionsTogetherHoldBoundedSessions(t *testing.T) {
	inWorld(t, func(p *pool) {
		order := testpool.Import(must(tbls.GenerateKey(rand.Reader)).PublicKey(), []id{1, 2, 3, 4})
		p.order(order)
		var calls []*call
		for range 5 {
			openings := make([]keyapi.Opening, keyapi.MaxQuestions/2)
			for i := range openings {
				openings[i].Session = p.session(order.Import.Moves[0].Ticket, nil)
			}
			c := p.call(1)
			calls = append(calls, c)
			for _, result := range must(keyapi.Open.Ask(c.Conn, openings, time.Minute)) {
				p.ok(result.Err()) // no earlier connection keeps a later one out
			}
			synctest.Wait()
		}
		held := 0
		for _, c := range calls {
			if _, err := ask(c, keyapi.ListNodes, keyapi.None{}); err == nil {
				held += keyapi.MaxQuestions / 2
			}
		}
		if held != keyapi.MaxQuestions {
			p.Errorf("the open connections hold %d sessions, want %d", held, keyapi.MaxQuestions)
		}
	})
}
