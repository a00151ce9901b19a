package devnet

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/adversary"
	"github.com/splitkey/splitkey/internal/lab/cheat"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/repeater"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// adversaryBriefing is what a Byzantine operator knows beyond its own folder.
type adversaryBriefing struct {
	Gang  map[cluster.OperatorID]string // the folders of the run's Byzantine operators
	Seed  uint64
	Tally string // the file that counts lies

	SpareDKGs bool

	vaults map[cluster.OperatorID]*sharedb.Contents // as readShares last found them
}

func (h *host) adversaryBriefing() *adversaryBriefing {
	b := &adversaryBriefing{Gang: map[cluster.OperatorID]string{}, Seed: h.setup.Plan.Seed, Tally: h.path(liesFile), SpareDKGs: h.setup.Plan.SpareDKGs}
	for id := range h.setup.Plan.Byzantine() {
		b.Gang[cluster.OperatorID(id)] = record.OperatorDir(h.Dir, id) // the prepared folder has those of other hosts too
	}
	return b
}

// wrap puts the adversary around an operator's engine, and a cheat around its key manager.
func (b *adversaryBriefing) wrap(seams *operator.Seams, timetable *faults.Timetable, log *slog.Logger) error {
	tally, err := faults.OpenTally(b.Tally)
	if err != nil {
		return err
	}
	gang := map[cluster.OperatorID]adversary.Accomplice{}
	b.vaults = map[cluster.OperatorID]*sharedb.Contents{}
	if err := b.readShares(gang); err != nil {
		return err
	}
	// The timetable keeps the devnet's time. The operator's own clock may be off.
	how := func(time.Time) (ways []string) {
		for _, f := range timetable.Active(scenario.Lie) {
			if !slices.Contains(ways, f.How) {
				ways = append(ways, f.How)
			}
		}
		return ways
	}
	if !b.SpareDKGs {
		seams.Links = cheat.Links(seams.Links, func() []string { return how(time.Now()) }, log)
	}
	repeats := func(f scenario.Fault) bool { return f.How == scenario.LieRepeatPackets }
	if slices.ContainsFunc(timetable.Faults, repeats) {
		lies := func() bool { return slices.ContainsFunc(timetable.Active(scenario.Lie), repeats) }
		seams.Links = repeater.Links(seams.Links, lies, func() { tally.Add(1) })
	}
	seams.Machine = func(honest *engine.Engine, cfg engine.Config) engine.Machine {
		g := shareGatherer{gatherShares: func() { _ = b.readShares(gang) }} // they were readable a moment ago, and the old shares stay
		g.gatherShares()
		g.Machine = adversary.New(honest, adversary.Config{
			Engine: cfg, Gang: gang, Seed: b.Seed, How: how, Lie: func(string) { tally.Add(1) },
			IzarKey: func(key tbls.PublicKey) *izarkey.Holding { return b.vaults[cfg.Self].IzarKey(key) },
			Tables:  izarkey.TablesIn(b.Gang[cfg.Self]),
		})
		return g
	}
	return nil
}

// shareGatherer is an adversary that reads the gang's shares again whenever the operator's seats change.
type shareGatherer struct {
	engine.Machine
	gatherShares func()
}

func (g shareGatherer) Step(now engine.Instant, event engine.Event) []engine.Action {
	if _, changed := event.(engine.Reseat); changed {
		g.gatherShares()
	}
	return g.Machine.Step(now, event)
}

// readShares adds to gang the shares that the gang's vaults hold now. The adversary never erases a share.
func (b *adversaryBriefing) readShares(gang map[cluster.OperatorID]adversary.Accomplice) error {
	for id, dir := range b.Gang {
		keys, err := readVault(dir)
		if err != nil {
			return fmt.Errorf("accomplice %d: %w", id, err)
		}
		shares := slashing.Shares{}
		maps.Copy(shares, gang[id].Shares)
		for _, pending := range keys.Pending {
			shares[cluster.GenerationID{PublicKey: pending.PublicKey, Generation: pending.Generation}] = pending.Share
		}
		b.vaults[id] = keys
		for key, v := range keys.Validators.All {
			for _, held := range v.Generations {
				shares[cluster.GenerationID{PublicKey: key, Generation: held.Generation}] = held.Share
			}
		}
		gang[id] = adversary.Accomplice{Identity: keys.Identity, Shares: shares}
	}
	return nil
}
