package coordinator_test

import (
	"strings"
	"testing"
)

func TestAnImportEndsAlthoughAMemberIsRestoredAfterItsDealing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys, restore := wholeKeys(1), w.nodes[4].backup()
		w.at("waiting for finality", 1, restore)
		for range 2 {
			if o := w.done(w.importKeys(keys)); !strings.Contains(o.String(), "op4 HAS GOT NO SHARE") {
				w.Errorf("the import says:\n%v", o)
			}
		}
		w.equal("holders", w.holders(w.certificateOf(keys[0].Secret.PublicKey())), []id{1, 2, 3})
	})
}
