package operator

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/node/monitor"
)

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
	beaconsChanged, notes, err := o.tryChangedNodes(ctx, next, inForce)
	if err != nil {
		return next, outcome, err
	}
	outcome.Notes = append(outcome.Notes, notes...)
	if beaconsChanged && !slices.Contains(outcome.Changed, "beacon") {
		outcome.Changed = append(outcome.Changed, "beacon") // a file of headers has changed
	}

	executionNodes, err := o.executionNodes(next)
	if err != nil {
		return next, outcome, err
	}
	if len(next.Execution) > 0 && !o.hasExecutionNodes(executionNodes) && !slices.Contains(outcome.Changed, "execution") {
		outcome.Changed = append(outcome.Changed, "execution") // likewise
	}

	if err := o.monitor.Move(next.StatusListen, next.StatusHosts); err != nil {
		return next, outcome, err
	}
	if err := o.node.SetNodes(next.Beacon...); err != nil { // a file of headers has changed since the trial
		return next, outcome, errors.Join(err, o.monitor.Move(inForce.StatusListen, inForce.StatusHosts))
	}
	o.logs.SetNodes(executionNodes...)
	o.log.SetFormat(o.logFormat(next))
	o.uplink.SetCap(uint32(next.CeremonyMbit))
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
