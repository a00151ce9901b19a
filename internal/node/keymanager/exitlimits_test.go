package keymanager_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

func TestAnExitsMandateCountsOnlyWithinItsLimits(t *testing.T) {
	inWorld(t, func(p *pool) {
		key := p.create(1, 2, 3, 4).PublicKey
		for why, spoil := range map[string]func(*poollog.Mandate){
			"expired":         func(m *poollog.Mandate) { m.LimitExit(manifest.KeyOf(p.hotKey), time.Now().Add(-time.Second)) },
			"another hot key": func(m *poollog.Mandate) { m.LimitExit(manifest.KeyOf(newKey()), m.ExitUntil()) },
			"older build":     func(m *poollog.Mandate) { m.Previous = manifest.Digest{} },
		} {
			mandate := p.signed(poollog.Order{Exit: []tbls.PublicKey{key}})
			spoil(&mandate)
			mandate.Sign(p.guardian)
			c := p.call(1)
			_, err := ask(c, keyapi.ShowExits, mandate)
			p.refused(why, err)
			_, err = ask(c, keyapi.Exit, keyapi.ExitOrder{PublicKey: key})
			p.refused("takes a mandate", err)
		}
	})
}
