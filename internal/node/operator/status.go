package operator

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

func (o *operator) serveStatus() (io.Closer, error) {
	return monitor.Serve(o.config.StatusListen, o.config.StatusHosts, filepath.Join(o.dir, StatusFile), o)
}

// outcomes returns the tracker of duties, or an empty one until the engine runs.
func (o *operator) outcomes() *tracker.Tracker {
	if d := o.driver.Load(); d != nil {
		return d.duties
	}
	return tracker.New(o.record.ID, nil)
}

// Observe implements monitor.Operator.
func (o *operator) Observe() monitor.Snapshot {
	s := monitor.Snapshot{Name: o.record.Name, Now: o.Now(), Tracker: o.outcomes(), Store: filepath.Join(o.dir, DataDir), Chain: o.Chain()}
	s.Status = monitor.Status{
		Operator:  o.record.ID,
		Count:     o.shareDB.Contents().Count(),
		Running:   s.Chain != nil,
		Links:     o.links.Stats(),
		Beacons:   o.node.Health(),
		SetAside:  o.store.SetAside(),
		Total:     s.Tracker.Totals().Tally,
		FileLimit: monitor.FileLimit(),
	}
	s.LogLinesDropped = o.logDropped()
	if s.Running {
		s.Cluster = o.inService.Load()
	}
	o.peerList.mu.Lock()
	s.Records, s.Seats = o.peerList.records, o.peerList.seats
	o.peerList.mu.Unlock()
	s.State = o.state()
	return s
}

func (o *operator) state() engine.State {
	o.statusMu.Lock()
	defer o.statusMu.Unlock()
	return o.status
}

// Vouch implements monitor.Operator.
func (o *operator) Vouch(context.Context) error {
	if o.running() {
		o.post(engine.Vouch{})
		o.post(engine.Tick{}) // which is taken only once the state shows what came of the vouching
	}
	if !o.state().Vouched {
		return monitor.ErrUnplaced
	}
	return nil
}

// settle gives the tracker the duties that are over, and logs one line for all the misses among them.
func (d *driver) settle(traces []engine.DutyTrace) {
	missed, example := d.duties.Settle(traces)
	if missed == 0 {
		return
	}
	advice := example.Reason.Advice()
	facts := []any{"reason", example.Reason}
	if example.Detail != "" {
		facts = append(facts, "detail", example.Detail)
	}
	for _, conduct := range tracker.Faults {
		if ids := example.Culprits(conduct); len(ids) > 0 {
			facts = append(facts, string(conduct), ids)
		}
	}
	d.log.Warn(fmt.Sprintf("slot %d: we could not do our part in %d of our %d duties, such as validator %d's %s: %s",
		example.Slot, missed, len(traces), example.Validator, example.Kind, advice.Meaning), append(facts, "fix", advice.Fix)...)
}
