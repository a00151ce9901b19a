package devnet

import (
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// What the lab keeps in a prepared folder, out of the operators' sight.
const (
	setupFile   record.Document[setup] = "lab/setup.json"
	clusterFile string                 = "lab/cluster.json" // the whole public file
)

// setup is what the parts of one run agree on.
type setup struct {
	ID         duty.Root      `json:"id"` // the network's genesis validators root
	Plan       *scenario.Plan `json:"plan"`
	Chain      string         `json:"chain"`           // host:port
	Hosts      []Placement    `json:"hosts,omitempty"` // of a run on several machines
	NoPartials bool           `json:"no_partials"`
	DKG        bool           `json:"dkg"` // the operators make the keys; else a dealer has
	Virtual    bool           `json:"virtual,omitempty"`
	BeganMS    int64          `json:"began_ms"` // when the preparation did

	OtherPrograms bool `json:"other_programs,omitempty"` // see Job.OperatorsFrom
}

func (s *setup) network() duty.Network {
	return duty.Network{GenesisValidatorsRoot: s.ID, GenesisForkVersion: ethspec.GenesisVersion}
}

// inNamespaces reports whether real packets carry a run's traffic.
func inNamespaces(plan *scenario.Plan, virtual bool) bool {
	return plan.RealPackets() || !virtual && plan.InNamespaces()
}

func loadSetup(dir string) (*setup, error) {
	s, err := setupFile.Load(dir)
	if err != nil {
		return nil, fmt.Errorf("%s is not a folder from `devnet prepare`: %w", dir, err)
	}
	if s.Plan == nil {
		return nil, fmt.Errorf("%s has no plan: prepare it again", filepath.Join(dir, string(setupFile)))
	}
	return &s, nil
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

// Range is the operators from First to Last, both included.
type Range struct {
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
}

// ParseRange reads "7" or "1-75".
func ParseRange(text string) (Range, error) {
	first, last, found := strings.Cut(text, "-")
	if !found {
		last = first
	}
	from, errFirst := strconv.ParseUint(first, 10, 31)
	to, errLast := strconv.ParseUint(last, 10, 31)
	if errFirst != nil || errLast != nil || from < 1 || to < from {
		return Range{}, fmt.Errorf("%q is not a range of operators, such as 1-75", text)
	}
	return Range{uint32(from), uint32(to)}, nil
}

func (r Range) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

func (r Range) size() int            { return int(r.Last-r.First) + 1 }
func (r Range) holds(id uint32) bool { return r.First <= id && id <= r.Last }

func (r Range) each(yield func(id uint32) bool) {
	for id := r.First; id <= r.Last && yield(id); id++ {
	}
}

func (r Range) within(plan *scenario.Plan) error {
	if r.First < 1 || r.Last < r.First || int(r.Last) > plan.Operators {
		return fmt.Errorf("operators %v: the scenario has operators %v", r, everyone(plan))
	}
	return nil
}

func everyone(plan *scenario.Plan) Range { return Range{1, uint32(plan.Operators)} }

// coverOnce returns why the ranges do not hold each of the plan's operators exactly once.
func coverOnce(plan *scenario.Plan, ranges []Range) error {
	hosts := make([]int, plan.Operators+1)
	for _, r := range ranges {
		if err := r.within(plan); err != nil {
			return err
		}
		for id := range r.each {
			hosts[id]++
		}
	}
	for id := range everyone(plan).each {
		if hosts[id] != 1 {
			return fmt.Errorf("operator %d is on %d hosts, and must be on one", id, hosts[id])
		}
	}
	return nil
}

func say(out io.Writer, format string, args ...any) { _, _ = fmt.Fprintf(out, format+"\n", args...) }
