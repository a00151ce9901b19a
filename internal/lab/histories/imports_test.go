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
	"time"

	"github.com/splitkey/splitkey/internal/pool/report"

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
	w.sleep(settlingTime)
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
const furthestVote = 12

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
	epoch duty.Epoch
}

// importAgain notes the keys if it succeeds. The caller holds the world's lock.
func (w *world) importAgain(size int) task {
	keys := slices.Clone(w.wholeKeys)
	t := importKeys(size, keys)
	return task{name: t.name, aim: t.aim, do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		outcome, err := t.do(ctx, p)
		if err == nil && outcome.Err() == nil {
			w.locked(func() {
				for _, key := range keys {
					w.doneImports = append(w.doneImports, doneImport{key, w.epoch()})
				}
			})
		}
		return outcome, err
	}}
}

// checkHistoriesHold fails if a committee could sign under the history of an import that was done.
func (w *world) checkHistoriesHold() {
	for _, done := range w.doneImports {
		for epoch := done.epoch + 1; epoch < done.History.Target; epoch++ {
			for _, s := range w.signingIn(done.Secret.PublicKey(), epoch) {
				w.fail("history lost: %v could sign in epoch %d, under the history %+v", s, epoch, done.History)
			}
		}
	}
}

// resumeImports runs `pool resume` with no fault of its own. If that succeeds, each member that was up has the imports
// that the pool has. A member takes no certificate that its own reading of the chain does not back. So the command may
// leave at most f members behind that cannot read the switch, and must name them.
func (w *world) resumeImports(d dice) {
	var up []*process
	w.locked(func() { up = w.honestProcesses() })
	var certificates []*manifest.Certificate
	named := map[id]bool{}
	err := w.newCommand(pick(d, w.copies...), task{name: "resume",
		do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			defer func() { certificates, _ = p.Validators() }()
			outcome, err := p.Resume(ctx)
			if outcome != nil {
				for _, blame := range outcome.Blamed {
					named[blame.Operator.ID] = true
				}
			}
			return outcome, err
		}}, d).run()
	w.locked(func() {
		if err != nil {
			return
		}
		for _, c := range certificates {
			var behind []*process
			for _, p := range w.honestProcesses() {
				if !slices.Contains(up, p) || !hasEarlierImport(p, c) {
					continue
				}
				if behind = append(behind, p); !named[p.record.ID] || !p.cannotRead(c) {
					w.fail("history lost: `pool resume` has left %v with an earlier import of %s", p, short(c.PublicKey))
				}
			}
			if len(behind) > f(len(c.Members)) {
				w.fail("history lost: `pool resume` succeeds, and %v have an earlier import of %s", behind, short(c.PublicKey))
			}
		}
	})
}

// cannotRead reports whether a fault keeps a certificate's switch from a process. One whose clock is slow takes no block
// from over a slot in its future.
func (p *process) cannotRead(c *manifest.Certificate) bool {
	return p.readsBadly || p.liedTo || time.Duration(p.clock.Load()) < -slotLength && p.logs.Final(c.Pool).Backs(c) != nil
}

// checkMembersAgree runs after the faults have ended, and before any command. A member has each import that an honest
// peer has, and that its own log backs.
func (w *world) checkMembersAgree() {
	var up []*process
	w.locked(func() { up = w.honestProcesses() })
	for _, peer := range up {
		for key, v := range peer.manager.ShareDB.Contents().Validators.All {
			c := &v.Newest().Certificate
			for _, p := range up {
				if hasEarlierImport(p, c) && p.logs.Final(c.Pool).Backs(c) == nil {
					w.locked(func() { w.fail("history lost: %v has an earlier import of %s than %v", p, short(key), peer) })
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

// hasEarlierImport reports whether one of a certificate's members has only an earlier generation of its key.
func hasEarlierImport(p *process, c *manifest.Certificate) bool {
	v, known := p.manager.ShareDB.Contents().Validators.Find(c.PublicKey)
	return known && c.Members.Has(p.record.ID) && v.Newest().Generation < c.Generation
}
