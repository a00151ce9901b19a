package coordinator_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

var histories = flag.Int("histories", 4, "how many random histories to run")

// history is a run of random commands, cut connections and restored folders.
// One operator may be Byzantine, and one more be down.
// The seed chooses the steps but not the committees, so a failure prints what happened.
type history struct {
	*world
	rng     *rand.Rand
	keys    []coordinator.WholeKey
	backups [][]byte
	down    *node
	shown   map[manifest.Digest]*manifest.Certificate // to some operator, or in a cluster file
	owed    map[tbls.PublicKey]bool                   // funded, or reported as imported
}

func TestRandomHistoriesLoseAndDoubleNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 9, func(w *world) {
				h := &history{world: w, rng: rand.New(rand.NewPCG(seed, 4)), keys: wholeKeys(1),
					shown: map[manifest.Digest]*manifest.Certificate{}, owed: map[tbls.PublicKey]bool{}}
				h.backups = append(h.backups, h.store())
				for range 30 {
					h.fault()
					h.commandWithFaults()
					h.checkOneCommittee()
				}
				h.checkNothingLost()
			})
		})
	}
}

func (h *history) someone() id { return id(1 + h.rng.IntN(len(h.nodes))) }

func (h *history) fault() {
	switch h.rng.IntN(8) {
	case 0, 1:
		h.Log("backup", len(h.backups))
		h.backups = append(h.backups, h.store())
	case 2, 3:
		backup := h.rng.IntN(len(h.backups))
		h.Log("restore", backup)
		h.restoreFolder(h.backups[backup])
	case 4:
		h.heal()
		h.down = h.nodes[h.someone()]
		h.Log("down", h.down.record.ID)
		h.down.kill()
	case 5:
		h.heal()
	}
}

func (h *history) heal() {
	if h.down != nil {
		h.Log("up", h.down.record.ID)
		h.down.start()
		h.down = nil
	}
}

func (h *history) commandWithFaults() {
	step := ""
	var whom []id
	if h.rng.IntN(2) == 0 {
		step = []string{"store", "prove-switch", "sign-deposit", "show"}[h.rng.IntN(4)]
		whom = slices.DeleteFunc(h.everyone(), func(id) bool { return h.rng.IntN(4) == 0 })
		h.Log("cut", step, whom)
	}
	if h.rng.IntN(2) == 0 {
		defer func() { h.pool.Dial = h.dial }()
		h.Log("1 denies all")
		h.deny(1)
	}
	h.cutAt(step, whom, h.command)
}

func (h *history) command() {
	var o *report.Outcome
	var err error
	ctx, name := h.Context(), []string{"import", "import", "plan", "create", "create", "discard", "refresh",
		"replace"}[h.rng.IntN(8)]
	switch name {
	case "import":
		if o, err = h.pool.Import(ctx, h.keys, 4, 0, planner.ValidatorOptions{}); err == nil && o.Err() == nil {
			h.owe(h.keys[0].Secret.PublicKey())
		}
	case "plan":
		if committees, full := h.pool.ChooseCommittees(ctx, []int{4}, nil); full == nil {
			err = h.pool.Plan(committees, planner.ValidatorOptions{})
		}
	case "create":
		o, err = h.pool.Create(ctx)
	case "discard":
		_, err = h.pool.Discard(ctx)
	case "refresh":
		h.pass(4)
		h.passChecks()
		o, err = h.pool.Refresh(ctx, nil)
	case "replace":
		h.pass(4)
		o, err = h.pool.Replace(ctx, h.someone())
	}
	line := fmt.Sprint(name, ": ", err)
	for _, c := range h.validators() {
		h.shown[c.Digest()] = c
		line += fmt.Sprintf(" | %.3x/%d %v", c.PublicKey[:], c.Generation, c.Members.IDs())
	}
	if h.Log(line); o != nil {
		h.Log(o.Done, "done", o.Failed)
		h.send(o)
	}
}

func (h *history) owe(key tbls.PublicKey) {
	if c := h.certificateOf(key); len(h.signers(c)) < c.Members.Threshold() {
		h.Fatalf("NO SHARES: %.3x is done, and only %v hold it", key[:], h.signers(c))
	}
	h.owed[key] = true
}

// send funds what a command has written.
func (h *history) send(o *report.Outcome) {
	if o.Deposits == "" {
		return
	}
	var depositBatch []deposit.Data
	h.ok(json.Unmarshal(must(os.ReadFile(filepath.Clean(o.Deposits))), &depositBatch))
	for _, d := range depositBatch {
		if h.owed[d.PublicKey] && !strings.Contains(o.String(), "An earlier command began") {
			h.Errorf("TWICE: the deposit of %.3x is written again with no warning", d.PublicKey[:])
		}
		h.owe(d.PublicKey)
	}
}

func (h *history) checkOneCommittee() {
	type generationOfKey struct {
		key        tbls.PublicKey
		generation uint32
	}
	able := map[generationOfKey]*manifest.Certificate{}
	for _, c := range h.shown {
		holders := h.signers(c)
		if c.Members.Place(1) >= 0 && !slices.Contains(holders, 1) {
			holders = append(holders, 1) // a Byzantine operator keeps its share
		}
		if of := (generationOfKey{c.PublicKey, c.Generation}); len(holders) >= c.Members.Threshold() {
			if able[of] != nil && !able[of].Members.Equal(c.Members) { // the same members guard every sharing alike
				h.Fatalf("TWO COMMITTEES: %.3x/%d: %v and %v",
					c.PublicKey[:], c.Generation, able[of].Members.IDs(), holders)
			}
			able[of] = c
		}
	}
}

// checkNothingLost has every validator that is owed exit, once all are up and honest.
func (h *history) checkNothingLost() {
	h.heal()
	h.pass(4)
	h.passChecks()
	must(h.pool.Refresh(h.Context(), nil)) // finishes a handover that was cut
	for key := range h.owed {
		if exits, o, err := h.pool.SignExits(h.Context(), []tbls.PublicKey{key}); len(exits) == 0 {
			h.Errorf("LOST: %.3x cannot exit: %v %v", key[:], err, o)
		}
	}
}
