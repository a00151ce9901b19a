package logwriter

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Witness 2 has lost a notice with its disk. The thief whom that shuts out brings it the entries and the answers alone.
func TestAnAnswerCountsOnlyWithItsMakersNotices(t *testing.T) {
	for name, announce := range map[string]func(*command) error{
		"a hot key":  func(c *command) error { return c.nameHotKey(testpool.Key("another")) },
		"a takeover": func(c *command) error { return c.announceTakeover(testpool.IDs(1, 4)) },
		"a cancellation": func(c *command) error {
			return c.announce(poollog.Order{Cancel: []manifest.Digest{c.Log.State().LastMandate}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				owner := w.command(testpool.HotKey)
				w.must(owner.order(admit(5)))
				w.must(announce(owner))
				w.emptyDisk(2)
				thief := w.command(nil)
				testpool.Must(ask(w.Context(), thief.linkTo(2), keyapi.Offer, owner.Log.Entries()))
				answers := thief.answersFor(2, 1, 3, 4)
				w.expect(thief.bring(2, answers), "notices that we lack")
				for i := range answers.Answers {
					answers.Answers[i].Forbidden = nil
				}
				w.expect(thief.bring(2, answers), "no witness's answer")

				w.must(w.command(nil).GatherWitnesses(w.Context()))
				if unheard := thief.standingOf(2).Unheard; len(unheard) > 0 {
					w.Errorf("it has not heard %v", unheard)
				}
			})
		})
	}
}
