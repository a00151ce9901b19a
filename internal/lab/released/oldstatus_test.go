package released_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/released"
)

func TestTheStatusOfAMigratedPoolAsksAnOldMemberToUpgrade(t *testing.T) {
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		former := manifest.KeyOf(r.pool.Folder().HotKey())
		r.migrate()
		dial := r.pool.Dial
		r.pool.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
			if to.Name != "erin" {
				return dial(ctx, to, key)
			}
			if manifest.KeyOf(key) != former && !key.Equal(manifest.ReaderKey(r.pool.State().Pool)) {
				return nil, errors.New("the earlier release does not know the new hot key")
			}
			ours, theirs := net.Pipe()
			go greetAsTheEarlierRelease(&keyapi.Conn{Conn: theirs})
			return &keyapi.Conn{Conn: ours}, nil
		}
		summary, err := r.pool.Summary(r.ctx)
		r.must(err)
		if silent, outdated := len(summary.Log.Silent), len(summary.Log.Outdated); silent != 0 || outdated != 1 {
			r.Errorf("the status has %d silent and %d outdated operators, want 0 and 1", silent, outdated)
		}
	})
}
