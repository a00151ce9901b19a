package keymanager

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

func TestAnOperatorWaitsForOnlyOneRequestOfEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all callers
		var requests sync.WaitGroup
		var served []manifest.Key // the one place guards it
		flooder, honest := manifest.Key{1}, manifest.Key{2}
		for _, key := range append(slices.Repeat([]manifest.Key{flooder}, mostConnections), honest) {
			requests.Go(func() {
				c := &caller{all: &all, key: key}
				if err := c.beginWork(t.Context(), callerKind{access: logkeeper.Reader, isOperator: true}); err != nil {
					t.Error(err)
				}
				defer c.endWork()
				served = append(served, key)
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		requests.Wait()
		if before := slices.Index(served, honest); before != 1 {
			t.Errorf("%d requests were served before the honest one, want 1", before)
		}
	})
}
