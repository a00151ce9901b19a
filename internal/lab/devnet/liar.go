package devnet

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/engine"
	"github.com/splitkey/splitkey/internal/keystore"
	"github.com/splitkey/splitkey/internal/lab/adversary"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/operator"
)

// plot is what a liar knows beyond its own folder.
type plot struct {
	Gang  map[cluster.OperatorID]string // the folders of the run's Byzantine operators
	Seed  uint64
	Tally string // the file that counts lies
}

func (h *host) plot() *plot {
	p := &plot{Gang: map[cluster.OperatorID]string{}, Seed: h.setup.Plan.Seed, Tally: h.path(liesFile)}
	for id := range h.setup.Plan.Faults.Byzantine() {
		p.Gang[cluster.OperatorID(id)] = record.OperatorDir(h.Dir, id) // the prepared folder has those of other hosts too
	}
	return p
}

// corrupt puts the adversary around an operator's engine.
func (p *plot) corrupt(seams *operator.Seams, timetable *faults.Timetable) error {
	tally, err := faults.OpenTally(p.Tally)
	if err != nil {
		return err
	}
	gang := map[cluster.OperatorID]adversary.Accomplice{}
	for id, dir := range p.Gang {
		if gang[id], err = loadAccomplice(dir); err != nil {
			return fmt.Errorf("accomplice %d: %w", id, err)
		}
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
	seams.Machine = func(honest *engine.Engine, cfg engine.Config) engine.Machine {
		return adversary.New(honest, adversary.Config{Engine: cfg, Gang: gang, Seed: p.Seed, How: how, Lie: func(string) { tally.Add(1) }})
	}
	return nil
}

func loadAccomplice(dir string) (a adversary.Accomplice, err error) {
	if a.Identity, err = keystore.LoadIdentity(filepath.Join(dir, operator.IdentityFile)); err != nil {
		return a, err
	}
	shares, err := keystore.LoadShares(filepath.Join(dir, operator.SharesFile))
	a.Shares = map[cluster.TermID]*bls.SecretKey{}
	for key, share := range shares {
		a.Shares[cluster.TermID{PublicKey: key}] = share
	}
	return a, err
}
