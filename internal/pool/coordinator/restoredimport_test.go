package coordinator_test

import "testing"

func TestARepeatedImportGivesARestoredMemberAShare(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys, restore := wholeKeys(1), w.nodes[4].backup()
		w.at("waiting for finality", 1, restore)
		for range 2 {
			w.fails("once the doppelganger check has passed", must(w.importKeys(keys)))
		}
		w.pass(3)
		w.passChecks()
		w.done(w.importKeys(keys))
		w.equal("holders", w.holders(w.certificateOf(keys[0].Secret.PublicKey())), four)
	})
}
