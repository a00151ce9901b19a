package operator

import (
	"context"
	"io"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/node/monitor"
)

func (o *operator) serveStatus() (io.Closer, error) {
	contactFile := filepath.Join(o.dir, StatusFile)
	return monitor.Serve(o.seams.Sockets, o.config.StatusListen, o.config.StatusHosts, contactFile, o)
}

// Observe implements monitor.Operator.
func (o *operator) Observe() monitor.Snapshot {
	s := monitor.Snapshot{Name: o.record.Name, Now: o.Now(), Tracker: o.driver.Outcomes(), Store: filepath.Join(o.dir, DataDir), Chain: o.Chain()}
	s.Status = monitor.Status{
		Operator:  o.record.ID,
		Count:     o.shareDB.Contents().Count(),
		Running:   s.Chain != nil,
		Links:     o.links.Stats(),
		Beacons:   o.node.Health(),
		SetAside:  o.store.SetAside(),
		Total:     s.Tracker.Totals().Tally,
		OnChain:   s.Tracker.Totals().OnChain,
		FileLimit: monitor.FileLimit(),
	}
	s.KeyManager = o.keyManager.DroppedFrames()
	s.LogLinesDropped = o.logDropped()
	if s.Running {
		s.Cluster = o.driver.InService()
	}
	o.peerList.mu.Lock()
	s.Records, s.Seats = o.peerList.records, o.peerList.seats
	o.peerList.mu.Unlock()
	s.State = o.driver.State()
	return s
}

// Vouch implements monitor.Operator.
func (o *operator) Vouch(context.Context) error {
	if !o.driver.Vouch() {
		return monitor.ErrUnplaced
	}
	return nil
}
