package histories

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// In these histories an owner has two pools on one chain, with no operator in common. It imports one key into both, stops
// it, and releases its claim, from any copy of either folder. Only the claim keeps the two committees apart.

const (
	caseOnePoolSigns  = "two pools: one signs with the key"
	caseBothPoolsSign = "two pools: one signs with the key after the other has released it"
)

var twoPoolsCases = []string{caseOnePoolSigns, caseBothPoolsSign}

func runTwoPoolsHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 7))}
	ctx, end := context.WithCancel(context.Background())
	first := newWorld(ctx, t, seed, d.split())
	second := newWorldOn(ctx, t, seed, d.split(), site{first.ledger, first.spec, 2 * poolsNode})
	first.wholeKeys = first.wholeKeys[:1]
	second.wholeKeys = first.wholeKeys
	worlds := []*world{first, second}

	kinds := []string{"import", "import"}
	for act := range 3 + d.IntN(3) {
		var acting sync.WaitGroup
		for i, w := range worlds {
			kind, d := kinds[i], d.split()
			acting.Go(func() {
				if d.oneIn(2) {
					w.act(kind, d)
				} else {
					w.runBetweenBackups(kind, d)
				}
				w.sleep(d.upTo(5 * epochLength))
			})
		}
		acting.Wait()
		for i, w := range worlds {
			w.locked(func() {
				if kinds[i] = "import"; len(w.log.sharings) > 0 && act > 0 || d.oneIn(8) {
					kinds[i] = pick(d, "stop-and-release", "stop-and-release", "release")
				}
			})
		}
	}
	for _, w := range worlds {
		w.locked(func() { w.endFaults(d.split()) })
	}
	first.sleep(settlingTime)

	end()
	for _, w := range worlds {
		w.running.Wait()
		w.checkOneCommittee()
		w.checkExports()
	}
	first.checkSignsApartFrom(second)
	first.story = slices.Concat(first.story, []string{"The second pool:"}, second.story)
	first.failures = append(first.failures, second.failures...)
	maps.Copy(first.cases, second.cases)
	first.report(t, seed)
}

// release gives the claims up, as `pool stop` does once it has written the histories.
func release(keys []coordinator.WholeKey) task {
	return plain("release", func(ctx context.Context, p *coordinator.Pool) error {
		_, err := p.ReleaseClaims(ctx, secretsOf(keys))
		return err
	})
}

// signingEpochs returns the epochs in which the pool could sign with a key, in order.
func (w *world) signingEpochs(key tbls.PublicKey) []duty.Epoch {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.sources)), func(e duty.Epoch) bool { return len(w.signingIn(key, e)) == 0 })
}

// checkSignsApartFrom holds the pools to the claim alone, since neither one's beacon nodes show the other's votes.
func (w *world) checkSignsApartFrom(other *world) {
	key := w.wholeKeys[0].Secret.PublicKey()
	ours, theirs := w.signingEpochs(key), other.signingEpochs(key)
	switch {
	case len(ours)+len(theirs) == 0:
	case len(ours) == 0 || len(theirs) == 0:
		w.cameUp(caseOnePoolSigns)
	case slices.Max(ours) < theirs[0] || slices.Max(theirs) < ours[0]:
		w.cameUp(caseBothPoolsSign)
	default:
		w.fail("two committees: one pool could sign with %s in epochs %v, and the other in %v", short(key), ours, theirs)
	}
}
