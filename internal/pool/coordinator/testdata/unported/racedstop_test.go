package coordinator_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// While a refresh makes its first attempt, another copy applies a stop that the guardian has signed offline.
// Only `pool stop` and `pool resume` may carry that out.
func TestARunningRefreshDoesNotCarryOutAStop(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		other := w.bothKeys()
		stop := poollog.Order{Stop: []poollog.Stop{must(poollog.NewStop(w.pool.State().Pool, secret, 1))}}

		var once sync.Once
		w.hooks(nil, func(of id, toPool bool, b []byte) (err error) {
			if of == 1 && !toPool && asksFor(b, keyapi.Deal.Name) {
				once.Do(func() { err = errors.Join(other.order(stop, secret), errors.New("connection reset")) })
			}
			return err
		})
		outcome := w.refresh()
		w.Logf("the refresh says: %d done, %v", outcome.Done, outcome.Err())
		w.stillSigns(old)
	})
}

// The other copy also carries the stop out. The refresh must not take that for its own work.
func TestARefreshDoesNotCountARivalsStopAsDone(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		other := w.open(w.copyFolder("other"))
		var once sync.Once
		w.pool.Progress = func(step string, _, _ int) {
			if step == "appending the sharings" {
				once.Do(func() {
					_, outcome, err := other.Stop(w.Context(), []*tbls.SecretKey{secret})
					w.done(outcome, err)
				})
			}
		}
		w.fails("has withdrawn its mandate", w.refresh())
	})
}
