package execution_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/ledger"
)

// A hosted node allows only so many requests, and a long loss of finality takes one for each block.
func TestALongWalkGoesOnWhereItWasCutOff(t *testing.T) {
	run(t, func(r rig) {
		r.StallFinality(true)
		time.Sleep(200 * slot)
		var allowed atomic.Int64
		r.node = ledger.Connect(r.Context(), ledger.ChainID, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if allowed.Add(-1) < 0 {
				http.Error(w, "slow down", http.StatusTooManyRequests)
				return
			}
			r.Node(1).ServeHTTP(w, request)
		}))
		var got string
		var err error
		for range 8 {
			time.Sleep(slot)
			allowed.Store(50)
			got, err = r.read(r.node.Finalized)
		}
		if got != "founding" || err != nil {
			r.Errorf("the eighth reading has %q: %v", got, err)
		}
	})
}
