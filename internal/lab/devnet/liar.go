package devnet

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/lab/adversary"
	"github.com/splitkey/splitkey/internal/lab/cheat"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// liarBriefing is what a liar knows beyond its own folder.
type liarBriefing struct {
	Gang  map[cluster.OperatorID]string // the folders of the run's Byzantine operators
	Seed  uint64
	Tally string // the file that counts lies

	SpareDKGs bool
}

func (h *host) liarBriefing() *liarBriefing {
	p := &liarBriefing{Gang: map[cluster.OperatorID]string{}, Seed: h.setup.Plan.Seed, Tally: h.path(liesFile), SpareDKGs: h.setup.Plan.SpareDKGs}
	for id := range h.setup.Plan.Faults.Byzantine() {
		p.Gang[cluster.OperatorID(id)] = record.OperatorDir(h.Dir, id) // the prepared folder has those of other hosts too
	}
	return p
}

// wrap puts the adversary around an operator's engine, and a cheat around its desk.
func (p *liarBriefing) wrap(seams *operator.Seams, timetable *faults.Timetable, log *slog.Logger) error {
	tally, err := faults.OpenTally(p.Tally)
	if err != nil {
		return err
	}
	gang := map[cluster.OperatorID]adversary.Accomplice{}
	if err := p.readShares(gang); err != nil {
		return err
	}
	// The timetable keeps the devnet's time, which a liar's own clock may not.
	how := func(time.Time) (ways []string) {
		for _, f := range timetable.Active(scenario.Lie) {
			if !slices.Contains(ways, f.How) {
				ways = append(ways, f.How)
			}
		}
		return ways
	}
	if !p.SpareDKGs {
		seams.Links = cheat.Links(seams.Links, func() []string { return how(time.Now()) }, log)
	}
	seams.Machine = func(honest *engine.Engine, cfg engine.Config) engine.Machine {
		l := liar{gatherShares: func() { _ = p.readShares(gang) }} // they were readable a moment ago, and the old shares stay
		l.gatherShares()
		l.Machine = adversary.New(honest, adversary.Config{Engine: cfg, Gang: gang, Seed: p.Seed, How: how, Lie: func(string) { tally.Add(1) }})
		return l
	}
	return nil
}

// liar fetches the gang's shares anew whenever its seats change.
type liar struct {
	engine.Machine
	gatherShares func()
}

func (l liar) Step(now engine.Instant, event engine.Event) []engine.Action {
	if _, changed := event.(engine.Reseat); changed {
		l.gatherShares()
	}
	return l.Machine.Step(now, event)
}

// readShares adds what the gang's vaults hold now. A liar erases nothing.
func (p *liarBriefing) readShares(gang map[cluster.OperatorID]adversary.Accomplice) error {
	for id, dir := range p.Gang {
		keys, err := readVault(dir)
		if err != nil {
			return fmt.Errorf("accomplice %d: %w", id, err)
		}
		shares := slashing.Shares{}
		maps.Copy(shares, gang[id].Shares)
		for _, pending := range keys.Pending {
			shares[cluster.GenerationID{PublicKey: pending.PublicKey, Generation: pending.Generation}] = pending.Share
		}
		for key, v := range keys.Validators {
			for _, held := range v.Generations {
				shares[cluster.GenerationID{PublicKey: key, Generation: held.Generation}] = held.Share
			}
		}
		gang[id] = adversary.Accomplice{Identity: keys.Identity, Shares: shares}
	}
	return nil
}
