// Package doctor examines an operator's folder and surroundings, and says how to mend each fault.
// It needs no password, takes no lock, and leaves nothing behind.
package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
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
}

// Patient is an operator, running or not.
type Patient struct {
	Dir          string
	Config       operator.Config
	ConfigError  error  // why there is no Config
	PasswordFile string // in place of the configured one

	// Quick leaves out the check of the event streams, which has to wait for a block.
	Quick bool
	// Progress, unless it is nil, is told before a check that takes long.
	Progress func(text string)
}

// exam is one run of the checks.
type exam struct {
	Patient
	record   manifest.OperatorRecord
	live     *monitor.Overview // nil unless it runs
	check    string            // the name of the one under way
	findings []Finding
}

func (e *exam) note(v Verdict, fix, format string, args ...any) {
	e.findings = append(e.findings, Finding{e.check, v, fmt.Sprintf(format, args...), fix})
}

// Examine runs every check that the folder allows.
func (p Patient) Examine(ctx context.Context) []Finding {
	e := &exam{Patient: p, check: "configuration"}
	if errors.Is(p.ConfigError, os.ErrNotExist) {
		e.note(Failure, "Name the operator's folder with --dir, or make one with `splitkey init`.", "%v", p.ConfigError)
		return e.findings
	}
	if p.ConfigError != nil {
		e.note(Failure, "Mend that setting. `splitkey run --help` lists them all.", "%v", p.ConfigError)
		return e.findings
	}
	var err error
	if e.record, err = operator.LoadRecord(e.Dir); err != nil {
		e.note(Failure, "Put the operator's own record back, from a backup or from a pool that has it.", "%v", err)
		return e.findings
	}
	e.live = e.askOperator(ctx)
	e.configuration(ctx)
	e.check = "beacon node"
	readings := e.beaconNodes(ctx)
	e.check = "events"
	e.events(ctx, readings)
	e.check = "clock"
	e.clock(readings)
	e.check = "disk"
	e.disk()
	e.check = "limits"
	e.limits()
	e.check = "peers"
	e.peers()
	e.check = "signing"
	e.signing()
	return e.findings
}

func (e *exam) path(name string) string { return filepath.Join(e.Dir, name) }

// askOperator returns nil unless the operator runs.
func (e *exam) askOperator(ctx context.Context) *monitor.Overview {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if client, err := monitor.Find(e.path(operator.StatusFile)); err == nil {
		if overview, err := client.Overview(ctx); err == nil && overview.Operator == e.record.ID { // another may have its port by now
			return &overview
		}
	}
	return nil
}

func (e *exam) configuration(ctx context.Context) {
	before := len(e.findings)
	e.secretFile(e.path(sharedb.File), "Restore it from a backup.")
	if path := cmp.Or(e.PasswordFile, e.Config.PasswordPath(e.Dir)); path != "" {
		e.secretFile(path, "Name the file that holds the password, with password_file.")
	}
	if len(manifest.Files(e.path(operator.PoolsDir))) == 0 {
		e.note(Warning, "Take a pool's definition with `splitkey serve`.", "it serves no pool")
	}
	if !operator.IsLoopback(e.Config.StatusListen) {
		e.note(Warning, "Put a firewall before it, or use 127.0.0.1.", "the status is open to all who reach %s, and names our validators and peers", e.Config.StatusListen)
	}
	if e.live == nil {
		if listener, err := new(net.ListenConfig).Listen(ctx, "tcp", e.Config.Listen); err != nil {
			e.note(Failure, "If the operator holds the port, it is starting or stuck: see its log. Otherwise free the port, or change listen.", "%v", err)
		} else {
			_ = listener.Close() // it was never used
		}
	}
	if len(e.findings) == before {
		e.note(Healthy, "", "operator %s, which peers reach at %s", e.record.Name, e.record.Address)
	}
}

// secretFile checks that a file is there, and private.
func (e *exam) secretFile(path, ifMissing string) {
	if _, err := os.Stat(path); err != nil {
		e.note(Failure, ifMissing, "%v", err)
	} else if disk.Exposed(path) {
		e.note(Failure, "chmod 600 "+path, "other users may read or write %s", path)
	}
}

func (e *exam) peers() {
	if e.live == nil {
		e.note(Warning, "Start it with `splitkey run`, and ask again.", "the operator is not running, and only it knows its peers")
		return
	}
	links, risk := e.live.Links, e.live.Risk
	switch {
	case links.Peers > 0 && links.Linked == 0:
		e.note(Failure, "Let TCP in at "+e.record.Address+", and out to the peers.", "none of %d is linked", links.Peers)
		return
	case risk.Stopped > risk.StoppedHere:
		e.note(Failure, "Mend what fails here, then tell the members named below, or their pool.", "%d validators have too many members failing to sign", risk.Stopped-risk.StoppedHere)
	default:
		e.note(Healthy, "", "%d of %d are linked", links.Linked, links.Peers)
	}
	if len(links.SelfTwinReporters) > 0 {
		e.note(Warning, "Find the other copy of this folder and stop it. One peer alone may be lying.", "operators %v say that this operator runs twice", links.SelfTwinReporters)
	}
	const mostNamed = 10
	for _, p := range e.live.Peers[:min(len(e.live.Peers), mostNamed)] {
		if p.Failing() {
			e.note(Warning, "Tell its owner, or the pool, whose `splitkey pool scorecard` shows whether others see the same.", "%v", p)
		}
	}
}

// signing gives the running operator's own account, since its beacon nodes may answer us and not it.
func (e *exam) signing() {
	if e.live == nil {
		return // the check of the peers has said so
	}
	if e.live.Ready {
		e.note(Healthy, "", "the operator finds no problem in slot %d", e.live.Slot)
	}
	for _, c := range e.live.Problems {
		switch {
		case c.Name == monitor.NoLinks: // the check of the peers has said so
		case c.Name == monitor.Starting && e.live.Placed:
			e.note(Warning, c.Fix, "%s", c.Text)
		default:
			e.note(Failure, c.Fix, "%s", c.Text)
		}
	}
	for _, c := range e.live.Warnings {
		if c.Name != monitor.LateEvents && c.Name != monitor.NodeClockUnread { // the checks of the nodes have said so
			e.note(Warning, c.Fix, "%s", c.Text)
		}
	}
}
