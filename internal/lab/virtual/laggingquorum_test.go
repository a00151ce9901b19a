package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestNoBlockIsOrphanedWhileOneNodeOfFourHasTheHead(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M2340", `\d of 6 blocks landed, [1-9] on an old parent`)
	landEveryBlock(t, 4, 6, `build_ms: 400, events: [{at: 0, who: {ids: [1, 2, 3]}, do: late_block, lag_ms: 30000}]`, nil)
}
