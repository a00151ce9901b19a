package audit

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// run is a record in memory, and the judgement so far.
type run struct {
	*Timeline
	extras
	gloasRecord
	network    ethspec.Network
	scenario   *scenario.Scenario
	plan       *scenario.Plan // the scenario's draws, made again
	imports    []record.Import
	launcher   record.Run
	validators []*validator // in the record's order
	byIndex    map[duty.ValidatorIndex]*validator
	duties     []record.Duty // in order of slot, without repeats
	looks      map[uint32][]storeLook
	crossings  []record.Crossing
	answers    map[nodeSlot][]record.Word // by lender; nil if the record has none
	result     *Result
}

// validator gathers all that was signed in one validator's name.
type validator struct {
	record.Validator // as the run began
	izarValidator
	generations []*generation
	policies    []record.Policy // by epoch; the first is from epoch 0

	mu     sync.Mutex
	claims map[claim][]sighting // as read, unchecked

	// What verifySignatures found valid, in order of first arrival.
	submissions []*signed
	partials    []*signed // of members that were never Byzantine
	forgeries   []*signed // the submissions that it found invalid
}

// tolerance returns the f of a committee of 3f + 1.
func tolerance(members []uint32) int { return (len(members) - 1) / 3 }

func threshold(members []uint32) int { return 2*tolerance(members) + 1 }

func load(dir string) (*run, error) {
	r := &run{result: new(Result)}
	cluster, err := record.ClusterFile.Load(dir)
	if err != nil {
		return nil, err
	}
	r.network = cluster.Network()
	if r.scenario, err = scenario.Load(filepath.Join(dir, record.ScenarioFile)); err != nil {
		return nil, err
	}
	if r.launcher, err = record.RunFile.Load(dir); optional(err) != nil {
		return nil, err
	}
	slots, err := record.Slots.Load(dir)
	if err != nil {
		return nil, err
	}
	faults, err := record.Faults.Load(dir)
	if err != nil {
		return nil, err
	}
	if r.imports, err = record.Imports.Load(dir); optional(err) != nil { // the KeysAndRecord rule finds what a missing file lacks
		return nil, err
	}
	if r.Timeline, err = NewTimeline(&cluster, slots, r.imports, faults); err != nil {
		return nil, err
	}
	for _, s := range slots {
		if s.Target == (duty.Root{}) || s.Parent == (duty.Root{}) {
			return nil, fmt.Errorf("%s: slot %d has no target or no parent, so the record is of an earlier edition "+
				"of the format: run its scenario again", record.Slots, s.Slot)
		}
	}
	if r.plan, err = r.scenario.Plan(); err != nil {
		return nil, fmt.Errorf("%s: %w", record.ScenarioFile, err)
	}
	r.result.Scenario, r.result.Cluster, r.result.Faults = r.scenario, &cluster, faults
	if err := r.indexValidators(); err != nil {
		return nil, fmt.Errorf("%s: %w", record.ClusterFile, err)
	}
	if err := errors.Join(r.loadSuccessors(dir), r.loadPolicies(dir)); err != nil {
		return nil, err
	}
	return r, errors.Join(
		r.loadDuties(dir), optional(r.loadStores(dir)), r.loadSignatures(dir), r.loadExtras(dir), r.loadGloas(dir), r.loadIzar(dir),
		r.loadWords(dir),
	)
}

// optional forgives the absence of a file that the format does not ask for.
func optional(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (r *run) indexValidators() error {
	r.byIndex = make(map[duty.ValidatorIndex]*validator, len(r.cluster.Validators))
	for _, keys := range r.cluster.Validators {
		if r.byIndex[keys.Index] != nil {
			return fmt.Errorf("validator %d is listed twice", keys.Index)
		}
		first, err := r.newGeneration(keys, 0)
		if err != nil {
			return err
		}
		v := &validator{Validator: keys, generations: []*generation{first}}
		r.validators, r.byIndex[v.Index] = append(r.validators, v), v
	}
	return nil
}

func (r *run) loadDuties(dir string) error {
	duties, err := record.Duties.Load(dir)
	if err != nil {
		return err
	}
	for _, d := range duties {
		if _, measured := r.slots[d.Slot]; !measured || r.byIndex[d.Validator] == nil || d.Kind == "" {
			return fmt.Errorf("%s: %+v has no kind, an unknown validator or a slot that was not measured", record.Duties, d)
		}
	}
	slices.SortFunc(duties, func(a, b record.Duty) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Validator, b.Validator), cmp.Compare(a.Kind, b.Kind))
	})
	r.duties = slices.Compact(duties)
	return nil
}
