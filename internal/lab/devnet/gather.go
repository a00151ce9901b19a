package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// chainFiles are the chain's part of the record.
var chainFiles = []string{
	string(record.ClusterFile), string(record.Slots), string(record.Imports), string(record.Duties),
	string(record.Submissions), string(record.Committees), string(record.Extras), string(record.Blocks),
	string(record.Envelopes), string(record.Offers), string(record.Payloads), string(record.PayloadImports),
}

// gathering is a record being put together.
type gathering struct {
	dir       string
	setup     *setup
	byzantine map[uint32]bool
	busiest   uint32 // the operator with the most seats
	chain     *chainResult
	hosts     []Range
	faults    scenario.Faults
	stores    []record.Store
	run       record.Run
}

// Gather completes the record in the prepared folder dir from the record folders of the chain and
// the hosts. outside, unless empty, names a file of faults that were made by other means.
func Gather(dir string, folders []string, outside string) error {
	s, err := loadSetup(dir)
	if err != nil {
		return err
	}
	g := &gathering{dir: dir, setup: s, byzantine: s.Plan.Byzantine(), run: record.Run{NoPartials: s.NoPartials, OwnReasons: map[string]int{}}}
	g.run.OtherPrograms = s.OtherPrograms
	seats := workloadOf(s.Plan).seats
	g.busiest = uint32(slices.Index(seats, slices.Max(seats)))
	for _, folder := range folders {
		if err := g.add(folder); err != nil {
			return fmt.Errorf("%s: %w", folder, err)
		}
	}
	if g.chain == nil {
		return errors.New("none of the folders holds the record of a chain that ran to its end")
	}
	if err := coverOnce(s.Plan, g.hosts); err != nil {
		return fmt.Errorf("give each host's record folder once: %w", err)
	}
	if s.stampsPartials() {
		if err := stampPartials(dir); err != nil {
			return fmt.Errorf("adding sent_ms to the partials: %w", err)
		}
	}
	g.run.BaitsServed = uint64(g.chain.Stats.BaitsServed)
	g.run.ChainCPUS = g.chain.CPUS
	g.run.UnitMS /= float64(len(g.hosts))
	g.run.SetupS = millis(g.chain.ReadyMS - s.BeganMS).Seconds()
	err = errors.Join(g.save(outside), RecordPoolChanges(dir, filepath.Join(dir, poolDir), s.Plan.Validators))
	if err != nil || !s.DKG {
		return err
	}
	return RecordMembersCertificates(dir, s.Plan.Operators)
}

// save writes the selection proofs, the faults, the looks at stores and the run's figures.
func (g *gathering) save(outside string) error {
	if g.setup.Plan.HasExtras() {
		if err := writeSelections(g.dir, everyone(g.setup.Plan)); err != nil {
			return fmt.Errorf("making the selection proofs: %w", err)
		}
	}
	g.completeFaults()
	if outside != "" {
		extra, err := record.Lines[scenario.Fault](outside).Load("")
		if err != nil {
			return err
		}
		for _, f := range extra {
			f.Unplanned = true
			g.faults = append(g.faults, f)
		}
	}
	slices.SortStableFunc(g.faults, func(a, b scenario.Fault) int { return cmp.Compare(a.FromMS, b.FromMS) })
	slices.SortStableFunc(g.stores, func(a, b record.Store) int { return cmp.Compare(a.AtMS, b.AtMS) })
	return errors.Join(
		record.Faults.Save(g.dir, g.faults),
		record.Stores.Save(g.dir, g.stores),
		record.RunFile.Save(g.dir, g.run),
	)
}

// add takes in a folder, which may be the chain's, a host's, or both.
func (g *gathering) add(folder string) (err error) {
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(folder, name))
		return err == nil
	}
	ofChain, ofHost := has(string(chainFile)), has(string(journalFile))
	if !ofChain && !ofHost {
		return errors.New("neither a chain that ran to its end nor a host has its record here")
	}
	if ofChain {
		err = g.addChain(folder)
	}
	if ofHost && err == nil {
		err = g.addHost(folder)
	}
	return err
}

var errAnotherRun = errors.New("this is the record of another run")

func (g *gathering) addChain(folder string) error {
	result, err := chainFile.Load(folder)
	switch {
	case err != nil:
		return err
	case result.Run != g.setup.ID:
		return errAnotherRun
	}
	g.chain = &result
	for _, name := range chainFiles {
		err = errors.Join(err, copyFile(filepath.Join(folder, name), filepath.Join(g.dir, name)))
	}
	if crossings, unread := record.Crossings.Load(folder); unread == nil {
		err = errors.Join(err, record.Crossings.Save(g.dir, crossings))
	}
	return err
}

func (g *gathering) addHost(folder string) error {
	past, err := readHistory(folder)
	switch {
	case err != nil:
		return err
	case past.host == nil || past.host.Run != g.setup.ID:
		return errAnotherRun
	case !past.finished:
		return errors.New("its host did not finish: run the same `devnet host` again, and it will close its record")
	}
	g.hosts = append(g.hosts, past.host.Operators)
	g.stores = append(g.stores, past.stores...)
	g.run.Crashes = append(g.run.Crashes, past.crashes...)
	g.run.Stalls = append(g.run.Stalls, past.stalls...)
	g.run.UnitMS += past.unitMS // Gather makes it the mean
	for id, counters := range past.counters {
		if !g.byzantine[id] {
			g.run.RoundTimeouts += counters.Timeouts
			g.run.RoundChanges += counters.RoundChanges
			g.run.RoundTimeoutsOperators++
			for reason, n := range counters.Reasons {
				g.run.OwnReasons[string(reason)] += n
			}
		}
	}
	for _, f := range past.faults {
		g.faults = append(g.faults, *f)
	}
	lies, err := faults.ReadTally(filepath.Join(folder, liesFile))
	g.run.LiesTold += lies
	return errors.Join(err, g.addUsage(folder), g.addPartials(folder))
}

func (g *gathering) addUsage(folder string) error {
	table, err := usageFile.Load(folder)
	for id, used := range table {
		megabytes := float64(used.PeakRSS) / (1 << 20)
		g.run.OperatorCPUS += used.CPUSeconds
		g.run.BusiestOperatorCPUS = max(g.run.BusiestOperatorCPUS, used.CPUSeconds)
		g.run.OperatorRSSMBMax = max(g.run.OperatorRSSMBMax, megabytes)
		if id == g.busiest {
			g.run.BusiestRSSMB = megabytes
		}
		if !g.byzantine[id] {
			g.run.HonestRSSMBMax = max(g.run.HonestRSSMBMax, megabytes)
		}
	}
	return err
}

func (g *gathering) addPartials(folder string) error {
	files, err := record.PartialsFiles(folder)
	for _, file := range files {
		to := filepath.Join(g.dir, record.PartialsDir, filepath.Base(file.Path))
		err = errors.Join(err, copyFile(file.Path, to), dropTornLine(to))
	}
	for _, dir := range []string{record.UsesDir, record.WordsDir} {
		files, _ := os.ReadDir(filepath.Join(folder, dir)) // not every run has any
		for _, file := range files {
			name := filepath.Join(dir, file.Name())
			err = errors.Join(err, copyFile(filepath.Join(folder, name), filepath.Join(g.dir, name)))
		}
	}
	return err
}

// completeFaults closes the faults that lasted to the end, and adds those that keep the plan's time by themselves.
func (g *gathering) completeFaults() {
	zeroMS, plan := g.chain.ZeroMS, g.setup.Plan
	for i, f := range g.faults {
		if f.ToMS == 0 {
			g.faults[i].ToMS = max(zeroMS+plan.EndMS(), f.FromMS+1)
		}
	}
	for _, f := range plan.Faults {
		if !byHost(f) {
			f.FromMS, f.ToMS = zeroMS+f.FromMS, zeroMS+f.ToMS
			g.faults = append(g.faults, f)
		}
	}
}

// copyFile leaves a file that is already in its place alone.
func copyFile(from, to string) (err error) {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	ours, err := source.Stat()
	if err != nil {
		return err
	}
	if theirs, err := os.Stat(to); err == nil && os.SameFile(ours, theirs) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o755); err != nil {
		return err
	}
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
