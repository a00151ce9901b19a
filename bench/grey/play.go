package main

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// played is what one run's process leaves for the table.
type played struct {
	Income     record.Income
	Outcomes   []audit.Outcome // of the blocks, and of each attestation that got less than its full pay
	Findings   []audit.Finding
	FirstSlot  uint64
	FaultShare float64 // of the operators' time
}

func resultFile(scenarioFile string) string { return scenarioFile + ".json" }

// play runs one scenario in virtual time, and exits. Virtual time exists only inside a test, so it makes one.
func play(file string, keep bool) error {
	testing.Init()
	if keep {
		if err := errors.Join(flag.Set("test.artifacts", "true"), flag.Set("test.outputdir", filepath.Dir(file))); err != nil {
			return err
		}
	}
	test := testing.InternalTest{Name: filepath.Base(file), F: func(t *testing.T) {
		options := virtual.Options{File: file}
		for rule := audit.Slashable; rule.String() != ""; rule++ {
			options.Allow = append(options.Allow, rule) // the table shows the findings
		}
		text, err := json.Marshal(digest(virtual.Run(t, options, nil)))
		if err := errors.Join(err, os.WriteFile(resultFile(file), text, 0o644)); err != nil {
			t.Fatal(err)
		}
	}}
	testing.Main(func(string, string) (bool, error) { return true, nil }, []testing.InternalTest{test}, nil, nil)
	return nil
}

func digest(result *audit.Result) played {
	p := played{Income: result.Report.Income, Findings: result.Findings, FirstSlot: uint64(result.Cluster.FirstSlot)}
	for _, o := range result.Outcomes {
		if o.Kind == record.Proposal || o.Members != nil {
			p.Outcomes = append(p.Outcomes, o)
		}
	}
	p.FaultShare = faultShare(result.Scenario)
	return p
}

// faultShare takes each event to be one operator's.
func faultShare(s *scenario.Scenario) float64 {
	slots := 0.0
	for _, e := range s.Events {
		if left := float64(s.Slots) - e.At; e.For == nil {
			slots += left * float64(max(len(e.Who.IDs), 1))
		} else {
			slots += min(*e.For, left)
		}
	}
	return slots / float64(s.Slots*s.Operators)
}
