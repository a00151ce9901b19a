package histories

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

var importHistories = flag.Uint64("import-histories", 3, "how many histories of imports to run")

// TestHistoriesOfImports has an owner find more and more of its keys' histories, and import the keys again.
func TestHistoriesOfImports(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*importHistories; seed++ {
		passed := t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			synctest.Test(t, func(t *testing.T) { runImportHistory(t, seed) })
		})
		if !passed {
			return
		}
	}
}

func runImportHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 2))}
	ctx, end := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())
	_ = w.newCommand(w.copies[0], importKeys(pick(d, w.sizes...), w.wholeKeys), d).run()
	for range 2 + d.IntN(3) {
		w.locked(func() { w.findMoreHistory(d) })
		w.act(pick(d, "import-again", "import-again", "import-again", ""), d.split())
		if d.oneIn(2) {
			w.resumeImports(d.split())
		}
	}
	w.locked(func() { w.endFaults(d.split()) })
	w.sleep(2 * epochLength)
	w.checkMembersAgree()
	w.sleep(furthestVote * epochLength)
	w.mend(d.split())

	end()
	w.running.Wait()
	w.checkOneCommittee()
	w.checkHistoriesHold()
	w.report(t, seed)
}

// furthestVote is how many epochs ahead an old client's clock may have been.
const furthestVote = 6

func (w *world) findMoreHistory(d dice) {
	for i := range w.wholeKeys {
		if !d.oneIn(4) {
			found := duty.Watermark{Source: firstEpoch - 2, Target: w.epoch() + duty.Epoch(d.IntN(furthestVote+1))}
			w.wholeKeys[i].History = w.wholeKeys[i].History.Max(found)
		}
	}
}

// doneImport is a key whose import has said that it is done.
type doneImport struct {
	coordinator.WholeKey
	epoch    duty.Epoch
	logged   duty.Watermark // its certificate's
	restores []int          // of each operator, before the command began
}

// importAgain notes the keys if it succeeds. The caller holds the world's lock.
func (w *world) importAgain(size int) task {
	keys := slices.Clone(w.wholeKeys)
	var restores []int
	for _, o := range w.operators {
		restores = append(restores, o.restores)
	}
	t := importKeys(size, keys)
	return task{t.name, func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) {
		outcome, err := t.do(ctx, p)
		if err == nil && outcome.Err() == nil {
			w.locked(func() {
				for _, key := range keys {
					done := doneImport{WholeKey: key, epoch: w.epoch(), restores: restores}
					if imports := p.State().Imports(manifest.ImportTicket(key.Secret.PublicKey())); len(imports) > 0 {
						done.logged = imports[len(imports)-1].LowWatermark
					}
					w.doneImports = append(w.doneImports, done)
				}
			})
		}
		return outcome, err
	}}
}

// checkHistoriesHold fails if a committee could sign under the history of an import that was done, unless over f of
// its members cheat, or have been restored since and need no clearing.
func (w *world) checkHistoriesHold() {
	for _, done := range w.doneImports {
		key := done.Secret.PublicKey()
		faulty := 0
		first := w.keys.byKey[key][0].Members
		for _, member := range first.IDs() {
			if o := w.operator(member); o.cheat || w.lacksClearing && o.restores > done.restores[member-1] {
				faulty++
			}
		}
		for epoch := done.epoch + 1; epoch < done.History.Target && faulty <= first.F(); epoch++ {
			for _, s := range w.signingIn(key, epoch) {
				if !w.signsBlindly(s, epoch, done.logged) {
					w.fail("history lost: %v could sign in epoch %d, under the history %+v", s, epoch, done.History)
				}
			}
		}
	}
}

// resumeImports runs `pool resume` with no fault of its own. If that succeeds, each member that was up has the imports
// that the pool has.
func (w *world) resumeImports(d dice) {
	var up []*process
	w.locked(func() { up = w.honestProcesses() })
	var certificates []*manifest.Certificate
	err := w.newCommand(pick(d, w.copies...), task{"resume",
		func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) {
			defer func() { certificates = p.Validators() }()
			return p.Resume(ctx)
		}}, d).run()
	w.locked(func() {
		for _, p := range w.honestProcesses() {
			for _, c := range certificates {
				if err == nil && slices.Contains(up, p) && hasEarlierImport(p, c) {
					w.fail("history lost: `pool resume` has left %v with an earlier import of %s", p, short(c.PublicKey))
				}
			}
		}
	})
}

// checkMembersAgree runs after the faults have ended, and before any command. A member has each import that an honest
// fellow has, and that its own log backs.
func (w *world) checkMembersAgree() {
	var up []*process
	w.locked(func() { up = w.honestProcesses() })
	for _, fellow := range up {
		for key, v := range fellow.manager.ShareDB.Contents().Validators {
			c := &v.Newest().Certificate
			for _, p := range up {
				if hasEarlierImport(p, c) && p.manager.Logs.State(c.Pool).Backs(c) == nil {
					w.locked(func() { w.fail("history lost: %v has an earlier import of %s than %v", p, short(key), fellow) })
				}
			}
		}
	}
}

func (w *world) honestProcesses() (up []*process) {
	for _, o := range w.operators {
		if o.process != nil && !o.cheat {
			up = append(up, o.process)
		}
	}
	return up
}

// hasEarlierImport reports whether a member's newest certificate is of the same sharing, with a lower watermark.
func hasEarlierImport(p *process, c *manifest.Certificate) bool {
	v, known := p.manager.ShareDB.Contents().Validators[c.PublicKey]
	if !known || c.Generation > 0 || v.Newest().Digest() != c.Digest() {
		return false
	}
	return v.Newest().LowWatermark != c.LowWatermark && c.LowWatermark.Covers(v.Newest().LowWatermark)
}
