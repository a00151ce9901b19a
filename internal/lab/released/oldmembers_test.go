package released_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func greetAsTheEarlierRelease(conn *keyapi.Conn) {
	if request, err := conn.Next(time.Minute); err == nil {
		_ = keyapi.Greet.Serve(conn, request, keyapi.InTurn(func(keyapi.Greeting) (keyapi.Welcome, error) { // the caller notices
			return keyapi.Welcome{Version: keyapi.FirstOnChain - 1}, nil
		}))
	}
}

func TestAPolicyWaitsForTheOldMembersThatACommitteeNeeds(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startChain()
		for _, name := range released.Operators {
			r.startOperator(name)
		}
		time.Sleep(epoch)
		r.connect()
		r.migrate()
		outdated, dial := []string{"alice", "erin"}, r.pool.Dial
		r.pool.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
			if !slices.Contains(outdated, to.Name) {
				return dial(ctx, to, key)
			}
			if !key.Equal(manifest.ReaderKey(r.pool.State().Pool)) {
				return nil, errors.New("the earlier release does not know the new hot key")
			}
			ours, theirs := net.Pipe()
			go greetAsTheEarlierRelease(&keyapi.Conn{Conn: theirs})
			return &keyapi.Conn{Conn: ours}, nil
		}
		pay := func(recipient duty.Address) error {
			_, err := r.pool.SetPolicy(r.ctx, 0, func(p *manifest.Policy) { p.FeeRecipient = recipient })
			return err
		}
		before := r.pool.State()
		_, errOwn := r.pool.ChangeOwnPolicy(r.ctx, nil, 0, func(own *manifest.OwnPolicy) { own.FeeRecipient = duty.Address{9} })
		for _, err := range []error{errOwn, pay(duty.Address{9})} {
			if err == nil || !strings.Contains(err.Error(), "must upgrade first: erin, alice") || r.pool.State().Records != before.Records {
				r.Fatalf("beside two old members of four, a new fee recipient gives %v", err)
			}
		}
		_, err := r.pool.SetPolicy(r.ctx, 0, func(p *manifest.Policy) { p.Graffiti = "x" })
		r.must(err)

		outdated = outdated[:1]
		r.must(pay(duty.Address{9}))
		outdated = outdated[:2]
		r.must(pay(before.PolicyAt(manifest.Digest{}, before.EpochAt(time.Now())).FeeRecipient))
	})
}
