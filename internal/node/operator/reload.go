package operator

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

// trialTimeout is how long the beacon nodes of a new list may take to show that they can serve.
const trialTimeout = 5 * time.Second

// Reload implements monitor.Operator. It reads the configuration file again, and puts in force all that can change
// while the operator runs. After an error, nothing has changed.
func (o *operator) Reload(ctx context.Context) (monitor.Reloaded, error) {
	var inForce Config
	select {
	case inForce = <-o.inForce:
	case <-ctx.Done():
		return monitor.Reloaded{}, ctx.Err()
	}
	next, outcome, err := o.reload(ctx, inForce)
	if err != nil {
		o.log.Error("the settings were not reloaded, and stay as they were", "error", err)
		o.lastReload.Store(&monitor.Reloaded{Refused: err.Error()})
		o.inForce <- inForce
		return monitor.Reloaded{}, fmt.Errorf("nothing was changed: %w", err)
	}
	o.log.Info("the settings were reloaded", "changed", outcome.Changed)
	if len(outcome.NeedRestart) > 0 {
		o.log.Warn("some changed settings take effect only at the next start", "settings", outcome.NeedRestart)
	}
	for _, note := range outcome.Notes {
		o.log.Warn(note)
	}
	o.lastReload.Store(&outcome)
	o.inForce <- next
	return outcome, nil
}

// reload first checks everything, and only then changes anything. It returns the configuration that is now in force.
func (o *operator) reload(ctx context.Context, inForce Config) (next Config, outcome monitor.Reloaded, err error) {
	wanted, err := LoadConfig(filepath.Join(o.dir, ConfigFile), o.controls.Overrides...)
	if err != nil {
		return next, outcome, err
	}
	next = o.withoutRestart(wanted, inForce)
	outcome.Changed = differingSettings(inForce, next)
	outcome.NeedRestart = differingSettings(next, wanted)
	for _, override := range o.controls.Overrides {
		note := fmt.Sprintf("%s is set by %s, so the file's value does not count", override.Key, override.Source)
		outcome.Notes = append(outcome.Notes, note)
	}
	if chain := o.Chain(); chain != nil {
		if err := next.checkAttestationWait(chain); err != nil {
			return next, outcome, err
		}
	}
	sameNodes, err := o.node.HasNodes(next.Beacon...)
	if err != nil {
		return next, outcome, err
	}
	if !sameNodes {
		notes, err := o.tryNodes(ctx, next, inForce)
		if err != nil {
			return next, outcome, err
		}
		outcome.Notes = append(outcome.Notes, notes...)
		if !slices.Contains(outcome.Changed, "beacon") {
			outcome.Changed = append(outcome.Changed, "beacon") // a file of headers has changed
		}
	}

	executionNodes, err := o.executionNodes(next)
	if err != nil {
		return next, outcome, err
	}

	if err := o.monitor.Move(next.StatusListen, next.StatusHosts); err != nil {
		return next, outcome, err
	}
	if err := o.node.SetNodes(next.Beacon...); err != nil { // a file of headers has changed since the trial
		return next, outcome, errors.Join(err, o.monitor.Move(inForce.StatusListen, inForce.StatusHosts))
	}
	o.logs.SetNodes(executionNodes...)
	o.log.SetFormat(o.logFormat(next))
	o.profiles.Change(next.profile())
	o.platform.Post(func() { o.driver.Reconfigure(next.AttestationWait, next.Preferences) })
	return next, outcome, nil
}

// withoutRestart returns the wanted configuration, but for the settings that only a start can change.
func (o *operator) withoutRestart(wanted, inForce Config) Config {
	next := wanted
	next.Listen = inForce.Listen             // peers know it from the operator record
	next.PasswordFile = inForce.PasswordFile // it is read only at the start
	next.MaxClockSkew = inForce.MaxClockSkew // our start was placed by it
	next.SigningTable = inForce.SigningTable // the signer is made at the start
	next.PoolLogMiB = inForce.PoolLogMiB     // the log keeper is made at the start
	next.Deadline = inForce.Deadline         // the chain and the links are timed by it
	if wanted.Deadline != inForce.Deadline || o.Chain() == nil {
		next.AttestationWait = inForce.AttestationWait // it cannot be checked against the deadline in force
	}
	return next
}

// differingSettings returns the keys of the settings in which two configurations differ.
func differingSettings(a, b Config) (keys []string) {
	inA, inB := a.byKey(), b.byKey()
	for _, values := range []map[string]any{inA, inB} {
		for key := range values {
			if !reflect.DeepEqual(inA[key], inB[key]) {
				keys = append(keys, key)
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (c Config) byKey() (values map[string]any) {
	text, _ := yaml.Marshal(c) // a Config always has a YAML form
	_ = yaml.Unmarshal(text, &values)
	return values
}

// tryNodes refuses a list of beacon nodes that would stop the signing. It returns a note on each node that fails.
func (o *operator) tryNodes(ctx context.Context, next, inForce Config) (notes []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	errs := make([]error, len(next.Beacon))
	fanout.Over(len(errs), len(errs), func(i int) { errs[i] = o.tryNode(ctx, next.Beacon[i]) })
	for i, err := range errs {
		harmful := errors.Is(err, beacon.ErrWrongNetwork) || errors.Is(err, errNodeClock)
		if harmful && !slices.Contains(inForce.Beacon, next.Beacon[i]) {
			return nil, err
		}
		if err != nil {
			notes = append(notes, fmt.Sprintf("a listed node cannot serve now, and we keep trying it: %v", err))
		}
	}
	oneServesNow := slices.ContainsFunc(o.node.Health(), func(h beacon.Health) bool { return h.Problem == "" })
	if oneServesNow && !slices.Contains(errs, nil) {
		const advice = "keep the present node listed until a new one is in sync"
		return nil, fmt.Errorf("no node of the new list can serve, so %s: %w", advice, errors.Join(errs...))
	}
	return notes, nil
}

var errNodeClock = errors.New("such a node stops the signing; check the time service on both machines")

// tryNode returns why a node cannot serve now. It uses a client of its own, so that the trial leaves no trace.
func (o *operator) tryNode(ctx context.Context, address string) error {
	node, err := o.newBeaconClient(address)
	if err != nil {
		return err
	}
	spec := o.pinned.spec.Load()
	if spec == nil {
		return nil // there is nothing yet to hold the node against
	}
	node.Require(o.record.Network, *spec)
	if _, err := node.Chain(ctx); err != nil {
		return err
	}
	asked := o.Now()
	readings, err := node.ReadClocks(ctx) // a node that is not in sync still tells the time
	answered := o.Now()
	for _, r := range readings {
		if r.Contradicts(asked, answered, 2*o.config.MaxClockSkew) {
			return fmt.Errorf("beacon node %s shows %s, and our clock %s: %w", node.Health()[0].Address,
				r.Date.UTC().Format(time.DateTime), answered.UTC().Format(time.DateTime), errNodeClock)
		}
		if offset, vetoes := o.findVeto(ctx, node, r, asked, answered); vetoes {
			return fmt.Errorf("the clock of beacon node %s is off by %v or more: %w", node.Health()[0].Address,
				offset.Abs().Round(10*time.Millisecond), errNodeClock)
		}
	}
	return err
}

// findVeto reports whether the clock of a client's only node would have a veto, given a first reading.
// A Date header is cut to the second. So a node that has shown another second than ours is read for a second more.
func (o *operator) findVeto(ctx context.Context, node *beacon.Client, r beacon.ClockReading, asked, answered time.Time,
) (offset time.Duration, vetoes bool) {
	const pause = 20 * time.Millisecond
	if r.LeastOffset(asked, answered) == 0 {
		return 0, false
	}
	for until := time.Now().Add(time.Second + 2*pause); ; {
		// The readings may all miss the node's tick by a pause, and the running operator's need not.
		offset = r.LeastOffset(asked, answered)
		if recovery.ClockAt(0, "", offset+pause).Vetoes || recovery.ClockAt(0, "", offset-pause).Vetoes {
			return offset, true
		}
		if time.Now().After(until) || !wait.Sleep(ctx, pause) {
			return 0, false
		}
		before := o.Now()
		if readings, _ := node.ReadClocks(ctx); len(readings) > 0 && readings[0].Answered != r.Answered {
			r, asked, answered = readings[0], before, o.Now()
		}
	}
}
