package devnet

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

func TestOnlyAGoodProofFromBeforeGenesisIsVerifiedOnceForAll(t *testing.T) {
	const operators = 8
	dir := sharedVerdicts(t.TempDir())
	for _, c := range []struct {
		proof    logkeeper.Proof
		holds    bool
		verified int32
	}{
		{logkeeper.Proof{Word: anchor.Word{1}}, true, 1},
		{logkeeper.Proof{Word: anchor.Word{2}}, false, operators},
		{logkeeper.Proof{Word: anchor.Word{1}, Lane: anchor.Lane{1}}, false, operators},
		{logkeeper.Proof{Word: anchor.Word{3}, Time: 12}, true, operators},
	} {
		var verified atomic.Int32
		var all sync.WaitGroup
		for range operators {
			all.Go(func() {
				if dir.check(c.proof, func() bool { return verified.Add(1) > 0 && c.holds }) != c.holds {
					t.Errorf("%+v has the wrong verdict", c)
				}
			})
		}
		if all.Wait(); verified.Load() != c.verified {
			t.Errorf("%+v was verified %d times", c, verified.Load())
		}
	}
}
