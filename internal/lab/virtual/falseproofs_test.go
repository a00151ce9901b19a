package virtual_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// withNoBlocks has a node name no head that could show its clock to be behind.
func withNoBlocks(next http.Handler) http.Handler {
	refuse := func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }
	for _, path := range []string{"/events", "/headers", "/validator/"} {
		next = virtual.On(path, refuse)(next)
	}
	return next
}

// A machine boots from an old image with that image's time, which its own beacon node shares.
// A person stops the operator, puts the clock right, and starts it again.
func TestAStopUnderAWrongClockProvesNoOldDisk(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{validators: 4, slots: 24, slots_per_epoch: 4}", TPMs: true, Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		setClocks := func(offset time.Duration) {
			o.SetClock(offset)
			o.Nodes[0].SetClock(offset)
		}
		n.RunTo(4.5)
		image, taken := o.BackUp(), time.Now()
		n.RunTo(16.5)
		o.Kill()
		o.RestoreAll(image)
		setClocks(-time.Since(taken))
		catchUp := o.Nodes[0].Use(withNoBlocks)
		o.Start()
		n.RunTo(17.5)
		if s := o.Status(); !s.Placed || s.StartSlot > n.Slot(7) {
			n.T.Fatalf("the wrong clocks have not placed the start: %+v", s)
		}
		o.Stop()
		setClocks(0)
		catchUp()
		o.Start()
		n.RunTo(23)
		if s := o.Status(); !s.Placed || s.ProvenBy != "" {
			n.T.Errorf("a disk that lacks three epochs' plans: placed %v, and proven by %q", s.Placed, s.ProvenBy)
		}
	})
}

// The twin has written plans that the keeper knows nothing of, so a restart must end the doubt as any other start does.
func TestAKeeperProvesNoStartAfterATwinHasRun(t *testing.T) {
	t.Parallel()
	const twin = "{validators: 4, slots: 12, slots_per_epoch: 4, events: [{at: 2, for: 5, who: {ids: [1]}, do: twin}]}"
	virtual.Run(t, virtual.Options{Scenario: twin}, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(9.5)
		o.KillWorker()
		o.Start()
		n.RunTo(11.5)
		if s := o.Status(); !s.Placed || s.ProvenBy != "" {
			n.T.Errorf("placed %v, and proven by %q", s.Placed, s.ProvenBy)
		}
	})
}

// A person runs the operator elsewhere while its worker hangs, and stops it there. No peer ever sees both processes.
func TestAKeeperProvesNoStartAfterALongHang(t *testing.T) {
	t.Parallel()
	const scenario = `
validators: 4
slots: 20
slots_per_epoch: 4
events:
  - {at: 2.5, for: 12, who: {ids: [1]}, do: pause, only: worker}
  - {at: 7, for: 3, who: {ids: [1]}, do: twin}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(16.5)
		if s := o.Status(); s.StartSlot < n.Slot(14) || s.ProvenBy != "" {
			n.T.Errorf("the start of slot %d is proven by %q", s.StartSlot, s.ProvenBy)
		}
		o.KillWorker()
		o.Start()
		n.RunTo(18.5)
		if s := o.Status(); s.ProvenBy != recovery.ByKeeper {
			n.T.Errorf("the next start is proven by %q", s.ProvenBy)
		}
	})
}
