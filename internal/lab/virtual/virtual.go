package virtual

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// defaults is the scenario of a test that gives none: one committee of four, for two of Ethereum's epochs.
const defaults = `
name: virtual
validators: 8
operators: 4
committee_sizes: {4: 1}
slots: 64
ethereum_times: true
proposal_share: 0.125
block_kb: 1
`

// logLinesShown is how much of each operator's log a failed test prints.
const logLinesShown = 15

// Options describe a run. The zero value is four operators with eight validators, for two epochs.
type Options struct {
	// Scenario is the text of a scenario file. Its keys replace those of the defaults, and its events are carried out.
	Scenario string
	// File, if set, is the path of a scenario file to run as it is, in place of the defaults and of Scenario.
	File string
	// Committee, if set, holds every validator, and the other operators are spares. Its ids must rise.
	Committee []uint32
	// Nodes is how many beacon nodes each operator has. Zero means one.
	Nodes int
	// WithdrawalEpochs is how long a validator that has exited waits for its stake. Zero is as on Ethereum.
	WithdrawalEpochs int
	// NoKeepers runs each operator with no keeper. SpareKeepers has each of the scenario's kills and pauses spare the
	// keeper, even one that changes the disk, which no scenario file can say.
	NoKeepers, SpareKeepers bool
	// TPMs gives every operator a TPM, whatever the scenario says.
	TPMs bool
	// EarlyPool has the pool's log begin with version 1, as one that v0.3.1 has made.
	EarlyPool bool
	// Before is called before any operator starts.
	Before func(*Network)
	// Allow lists the rules of the audit that the run may break. Any other finding fails the test.
	Allow []audit.Rule
}

// Run starts a network, has its operators make the keys, and calls script shortly before slot 0. When script returns,
// the network runs on to the scenario's last slot. Run then audits the record, and returns the result.
//
// The script runs in the bubble, where time.Sleep lets virtual time pass. It must use Network.T, and not t.
func Run(t *testing.T, options Options, script func(*Network)) *audit.Result {
	t.Helper()
	plan, err := options.plan()
	if err != nil {
		t.Fatalf("the scenario: %v", err)
	}
	n := &Network{Dir: filepath.Join(t.ArtifactDir(), "record"), Plan: plan, withdrawalEpochs: options.WithdrawalEpochs}
	n.noKeepers, n.spareKeepers = options.NoKeepers, options.SpareKeepers
	t.Cleanup(func() {
		if t.Failed() {
			n.showLogs(t)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		n.T = t
		defer n.shutDown()
		n.prepare(cmp.Or(options.Nodes, 1), options.EarlyPool)
		if options.Before != nil {
			options.Before(n)
		}
		n.start()
		if script != nil {
			script(n)
		}
		n.finish()
	})
	result, err := audit.Judge(n.Dir)
	if err != nil {
		t.Fatal(err)
	}
	forbidden := func(f audit.Finding) bool { return !slices.Contains(options.Allow, f.Rule) }
	if slices.ContainsFunc(result.Findings, forbidden) {
		t.Errorf("the audit failed:\n%s", result.Summary())
	}
	return result
}

func (o Options) scenario() (*scenario.Scenario, error) {
	if o.File != "" {
		return scenario.Load(o.File)
	}
	var keys, given map[string]any
	if err := yaml.Unmarshal([]byte(defaults), &keys); err != nil {
		return nil, err
	}
	if err := yaml.Unmarshal([]byte(o.Scenario), &given); err != nil {
		return nil, err
	}
	maps.Copy(keys, given)
	text, err := yaml.Marshal(keys)
	if err != nil {
		return nil, err
	}
	return scenario.Parse(text)
}

func (o Options) plan() (*scenario.Plan, error) {
	s, err := o.scenario()
	if err != nil {
		return nil, err
	}
	s.OrphanOldParents = s.OwnBlocks // only outside checkers need such blocks to land
	if o.TPMs {
		s.TPMShare = 1
	}
	plan, err := s.Plan()
	if err != nil {
		return nil, err
	}
	if len(plan.Faults.Doing(scenario.Pin)) > 0 {
		return nil, fmt.Errorf("`do: %s` needs real processes: run this scenario with devnet", scenario.Pin)
	}
	if o.Committee != nil {
		plan.Committees = slices.Repeat([][]uint32{o.Committee}, plan.Validators)
	}
	return plan, nil
}

func (n *Network) showLogs(t *testing.T) {
	for _, o := range n.operators {
		lines := strings.Split(strings.TrimSpace(o.Log()), "\n")
		lines = lines[max(0, len(lines)-logLinesShown):]
		t.Logf("the end of operator %d's log (slot 0 began at %v):\n%s", o.ID, zero, strings.Join(lines, "\n"))
	}
}
