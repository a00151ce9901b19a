// Package doctor examines an operator's folder and surroundings, and says how to fix each fault.
// It opens the folder with the code of a start, but keeps no lock, and saves only which forks the rehearsal has passed.
//
// Of a running operator, the doctor repeats the operator's own concerns. Its other checks are for what that operator
// cannot see: whether the next start would succeed, and the beacon nodes that the configuration names now.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// timeout is how long the operator, or a beacon node, may take to answer.
const timeout = 5 * time.Second

// Verdict is how a check came out.
type Verdict string

// The verdicts.
const (
	Healthy Verdict = "ok"
	Warning Verdict = "warn"
	Failure Verdict = "fail" // duties are being missed, or will be
)

// Finding is one thing that a check found.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Found   string  `json:"found"`
	Fix     string  `json:"fix,omitempty"`

	Concern monitor.ConcernName `json:"concern,omitempty"` // if the status has a name for it
}

// Patient is an operator, running or not.
type Patient struct {
	Dir          string
	Config       operator.Config
	ConfigError  error  // why there is no Config
	PasswordFile string // in place of the configured one
	Unlock       operator.Unlock
	Sockets      sockets.Network // nil for the system's network
	Machine      tpm.Machine     // zero for this one

	// Quick leaves out the check of the event streams and the rehearsal, which have to wait for some slots.
	Quick bool
	// Builders are tried beside those that the pools name.
	Builders duty.BuilderList
	// Progress, unless it is nil, is told before a check that takes long.
	Progress func(text string)
}

// exam is one run of the checks.
type exam struct {
	Patient
	record        manifest.OperatorRecord
	live          *monitor.Overview // nil unless it answers
	silence       error             // why it does not
	pinned        keeper.TPM        // nil unless the vault has opened, and names one
	nodeNames     []string          // of all beacon nodes, in their order
	hasBeaconNode bool              // one has passed its own check
	check         string            // the name of the one under way
	findings      []Finding
}

func (e *exam) note(v Verdict, fix, format string, args ...any) {
	e.findings = append(e.findings, Finding{Check: e.check, Verdict: v, Found: fmt.Sprintf(format, args...), Fix: fix})
}

func (e *exam) noteConcern(v Verdict, c monitor.Concern) {
	e.findings = append(e.findings, Finding{Check: e.check, Verdict: v, Found: c.Text, Fix: c.Fix, Concern: c.Name})
}

// operatorSays reports whether the running operator has a concern about a node, so that no check need repeat it.
func (e *exam) operatorSays(name monitor.ConcernName, node string) bool {
	return e.live != nil && slices.ContainsFunc(e.live.Concerns(), func(c monitor.Concern) bool {
		return c.Name == name && c.Node == node
	})
}

// Failures counts the findings that make `splitkey doctor` exit 1.
func Failures(findings []Finding) (count int) {
	for _, f := range findings {
		if f.Verdict == Failure {
			count++
		}
	}
	return count
}

// Examine runs every check that the folder allows.
func (p Patient) Examine(ctx context.Context) []Finding {
	e := &exam{Patient: p, check: "configuration"}
	if e.Sockets == nil {
		e.Sockets = sockets.TCP
	}
	if errors.Is(p.ConfigError, os.ErrNotExist) {
		e.note(Failure, "Name the operator's folder with --dir, or make one with `splitkey init`.", "%v", p.ConfigError)
		return e.findings
	}
	if p.ConfigError != nil {
		e.note(Failure, "Fix that setting. `splitkey run --help` lists them all.", "%v", p.ConfigError)
		return e.findings
	}
	var err error
	if e.record, err = operator.LoadRecord(e.Dir); err != nil {
		e.note(Failure, "Put the operator's own record back, from a backup or from a pool that has it.", "%v", err)
		return e.findings
	}
	e.live, e.silence = e.askOperator(ctx)
	e.configuration()
	e.check = "folder"
	e.folder()
	e.check = "beacon node"
	readings := e.beaconNodes(ctx)
	e.hasBeaconNode = len(readings) > 0
	e.check = "events"
	e.events(ctx, readings)
	e.check = "clock"
	e.clock(readings)
	e.check = "large blocks"
	shut := e.largeBlocks(ctx, readings)
	e.check = "routes"
	hasRoutes := e.routes(ctx, readings)
	e.check = "rehearsal"
	e.rehearseDuties(ctx, readings, func(f duty.Fork) bool { return hasRoutes && !slices.Contains(shut, f) })
	e.check = "execution node"
	e.executionNodes(ctx)
	e.check = "disk"
	e.disk()
	e.check = "tpm"
	e.checkTPM()
	e.check = "limits"
	e.limits()
	e.check = "reach"
	e.reach(ctx)
	e.check = "peers"
	e.peers()
	e.check = "operator"
	e.operator()
	return e.findings
}

func (e *exam) path(name string) string { return filepath.Join(e.Dir, name) }

func (e *exam) askOperator(ctx context.Context) (*monitor.Overview, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var overview monitor.Overview
	client, err := monitor.FindOver(e.Sockets, e.path(operator.StatusFile))
	if err == nil {
		overview, err = client.Overview(ctx)
	}
	if err == nil && overview.Operator == e.record.ID {
		return &overview, nil
	}
	// Whatever else answers, or hangs, on the operator's former port may be a stranger. The folder's lock tells.
	silence := operator.ExplainSilence(e.Dir, monitor.ErrNotRunning)
	if errors.Is(silence, operator.ErrNotServing) && errors.Is(err, monitor.ErrHung) {
		return nil, err
	}
	return nil, silence
}

func (e *exam) stopped() bool { return errors.Is(e.silence, monitor.ErrNotRunning) }

// peers adds the details to the operator's concerns about its peers.
func (e *exam) peers() {
	if e.live == nil {
		return // only the operator knows its peers
	}
	const mostNamed = 10
	before := len(e.findings)
	for _, p := range e.live.Peers[:min(len(e.live.Peers), mostNamed)] {
		if p.Failing() {
			e.note(Warning, "Tell its owner, or the pool.", "%v", p)
		}
	}
	links := e.live.Links
	if len(e.findings) == before && links.Linked == links.Peers {
		e.note(Healthy, "", "%d of %d are linked", links.Linked, links.Peers)
	}
}

// operator repeats the running operator's concerns. It comes last, since its advice depends on the other checks.
func (e *exam) operator() {
	const unknown = "the operator is not running, so nothing is known of its port, its peers or its signing"
	switch {
	case e.stopped() && Failures(e.findings) > 0:
		e.note(Warning, "Fix the failures above, and ask again.", unknown)
		return
	case e.stopped():
		e.note(Warning, "Start it with `splitkey run`, and ask again.", unknown)
		return
	case e.live == nil:
		found, fix, _ := strings.Cut(e.silence.Error(), ". ")
		e.note(Failure, fix+".", "%s", found)
		return
	}

	for _, c := range e.live.Problems {
		if c.Passes {
			e.noteConcern(Warning, c)
		} else {
			e.noteConcern(Failure, c)
		}
	}
	for _, c := range e.live.Warnings {
		e.noteConcern(Warning, c)
	}
	if len(e.live.Concerns()) == 0 {
		e.note(Healthy, "", "it has no concern in slot %d", e.live.Slot)
	}
	if finality := e.live.Finality; finality.Known && !finality.Stalled {
		e.note(Healthy, "", "%s", finality.Text)
	}
}
