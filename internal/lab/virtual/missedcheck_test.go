package virtual_test

import (
	"net/http"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// All members are restored to before their doppelganger check, and the old client is silent from then on.
// If the key was quiet, the chain has the committee's own votes, which look just like that client's.
func TestAfterARestoreOfAllMembersToBeforeTheirCheckAKeyNeedsASecondImport(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ wasLive, pruned bool }{
		"the key was quiet":                         {},
		"the key was live":                          {wasLive: true},
		"the key was live, and no node still knows": {wasLive: true, pruned: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := oneImport()
			options.Scenario = "{validators: 1, slots_per_epoch: 4, slots: 128, proposal_share: 0}"
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				setLive := func(live bool) {
					if err := n.Lab.SetElsewhere(n.T.Context(), secret.PublicKey(), live); err != nil {
						n.T.Fatal(err)
					}
				}
				setLive(c.wasLive)
				n.Pool.Do(importWith(secret, duty.Watermark{}))
				restore := takeImages(n, 1, 2, 3, 4)
				n.RunTo(40.5)
				killAll(n, 1, 2, 3, 4)
				setLive(false)
				n.RunTo(48.5)
				before := len(votesOfTheImport(n))
				for _, o := range n.Operators() {
					if c.pruned {
						o.Nodes[0].Use(virtual.On("/rewards/attestations/", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
							http.NotFound(w, r)
						}))
					}
				}
				restore()
				startAll(n, 1, 2, 3, 4)
				n.RunTo(72.5)
				if len(votesOfTheImport(n)) > before {
					n.T.Fatal("the committee signs")
				}
				n.Pool.Do(importWith(secret, duty.Watermark{}))
				if n.RunTo(128); len(votesOfTheImport(n)) == before {
					n.T.Error("the key does not sign after a second import")
				}
			})
		})
	}
}

func TestAMemberThatHasLostAnImportHoldsUpNoSecondImport(t *testing.T) {
	t.Parallel()
	expectVotesAfterRestores(t, 1, 2, 3, 4)
}

func TestAMemberThatHasLostItsOnlyKeyHoldsUpNoSecondImport(t *testing.T) {
	t.Parallel()
	expectVotesAfterRestores(t, 1, 2, 3, 5)
}

// expectVotesAfterRestores takes the members of the pool's other key.
func expectVotesAfterRestores(t *testing.T, others ...uint32) {
	options := oneImport()
	options.Scenario, options.Committee = "{operators: 5, validators: 1, slots_per_epoch: 4, slots: 144, proposal_share: 0}", others
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		restoreFourth := takeImages(n, 4)
		secret := keyOnTheChain(n)
		n.Pool.Do(importToFour(secret))
		restoreOthers := takeImages(n, 1, 2, 3)
		n.RunTo(56.5)
		killAll(n, 1, 2, 3, 4)
		n.RunTo(64.5)
		before := len(votesOfTheImport(n))
		restoreFourth()
		restoreOthers()
		startAll(n, 1, 2, 3, 4)
		n.RunTo(88.5)
		n.Pool.Do(importToFour(secret))
		if n.RunTo(144); before == 0 || len(votesOfTheImport(n)) == before {
			n.T.Errorf("the key voted %d times before the restores, and %d in all", before, len(votesOfTheImport(n)))
		}
	})
}
