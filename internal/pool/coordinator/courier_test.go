package coordinator_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// unheard takes the signed notices out of a command's error.
func (w *world) unheard(err error) []poollog.Mandate {
	w.Helper()
	unheard, isUnheard := errors.AsType[*coordinator.UnheardError](err)
	if !isUnheard {
		w.Fatalf("the command ended in %v, and left no notice to send", err)
	}
	return unheard.Notices
}

func TestNoticesInAFileReachEveryWitnessThroughOneOperator(t *testing.T) {
	t.Parallel()
	shape{operators: 4, capacity: 10, strangers: 1}.run(t, func(w *world) {
		ctx := w.Context()
		w.create(four)
		thief := w.bothKeys()
		w.ok(thief.order(poollog.Order{Admit: w.records(5)}))
		w.ok(w.pool.ReadLog(ctx))
		w.hooks(nil, func(id, bool, []byte) error { return errors.New("connection reset") })
		cancellation := w.unheard(errorOf(w.pool.Cancel(ctx, nil)))
		hotKey := w.unheard(errorOf(w.pool.ReplaceHotKey(ctx, vault.Light)))

		wantAccess := func(want logkeeper.Access) {
			w.Helper()
			time.Sleep(10 * time.Second)
			for _, m := range four {
				got := w.nodes[m].current().Logs.Access(w.pool.State().Pool, manifest.KeyOf(thief.writer.Key))
				if got != want {
					w.Fatalf("operator %d gives the stolen key access %d, want %d", m, got, want)
				}
			}
		}
		courier := w.nodes[2].current().Logs
		forged := cancellation[0]
		forged.Cancel = []manifest.Digest{{1}}
		w.refused("0 of the 1 signatures", courier.Hear(append(slices.Clone(hotKey), forged)))
		w.refused("no notice", courier.Hear(slices.Concat(hotKey, thief.mandates(poollog.Order{Admit: w.records(5)}))))
		w.refused("no notice", courier.Hear(nil))
		wantAccess(logkeeper.Hot)

		w.ok(courier.Hear(cancellation))
		w.ok(courier.Hear(hotKey))
		wantAccess(logkeeper.None)
		for _, m := range four {
			notes := string(must(os.ReadFile(must(filepath.Glob(filepath.Join(w.nodes[m].folder, "*.notes")))[0])))
			if !strings.Contains(notes, string(cancellation[0].Signatures[0].Signature[:])) {
				w.Errorf("witness %d has not saved the cancellation", m)
			}
		}
	})
}
