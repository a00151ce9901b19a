package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

func TestNoMemberJoinsACeremonyWithoutMLKEM(t *testing.T) {
	inWorld(t, func(p *pool) {
		p.refused("ML-KEM", refusal(ask(p.callAs(p.op[2].identity, 1), keyapi.JoinCeremony, keyapi.CeremonyCall{})))
	})
}
