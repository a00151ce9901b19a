package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

const (
	// chainFile is the last file that the chain writes.
	chainFile record.Document[chainResult] = "chain.json"

	pollInterval = 250 * time.Millisecond
	// leastLead lets operators learn genesis, fetch duties and catch up with their peers before slot 0.
	leastLead = 3 * time.Second
	// leadPerValidator is added to that, since the lists of duties and the peers' answers grow with the network.
	leadPerValidator = 40 * time.Microsecond
	// Each operator asks each other one for its view.
	leadPerPair = 30 * time.Microsecond
	// After a DKG, each operator also goes through its copy of the pool's log a few times, with every validator in it.
	leadPerLoggedKey = 500 * time.Nanosecond
	mostLeadForLogs  = 20 * time.Second
	// linger keeps the chain up while the operators stop.
	linger = 300 * time.Millisecond
)

type chainResult struct {
	Run     duty.Root   `json:"run"`
	ReadyMS int64       `json:"ready_ms"` // when every operator was
	ZeroMS  int64       `json:"zero_ms"`  // when measured slot 0 began
	CPUS    float64     `json:"cpu_s"`    // in the measured slots
	Stats   chain.Stats `json:"stats"`
}

// Chain serves the chain of the run prepared in dir, starts it once every host is ready, prints
// a line for each slot, and returns after the last. It writes its part of the record into recordDir.
func Chain(ctx context.Context, dir, recordDir string, out io.Writer) error {
	s, err := loadSetup(dir)
	if err != nil {
		return err
	}
	config, err := chainConfig(dir, s.Plan)
	if err != nil {
		return err
	}
	config.NewFounders = true
	if s.DKG && len(config.Cluster.Validators()) < s.Plan.Validators {
		return fmt.Errorf("the operators have yet to make their keys: run `devnet keys %s` first", dir)
	}
	if err := os.MkdirAll(recordDir, 0o755); err != nil {
		return err
	}
	execution, err := ledgerOf(dir, s)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", sockets.ListenFor(s.Chain))
	if err != nil {
		return err
	}
	roll := newRollCall(s)
	config.Dir, config.Ready, config.Ledger = recordDir, roll, execution
	ctx, stop := context.WithCancelCause(ctx)
	var server sync.WaitGroup
	server.Go(func() {
		stop(chain.Serve(ctx, listener, config))
	})
	defer server.Wait()
	defer stop(nil)

	select {
	case <-roll.complete:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	result, err := runSlots(ctx, s, chain.NewClient(listener.Addr().String()), out)
	if err != nil {
		return err
	}
	return chainFile.Save(recordDir, result)
}

// runSlots takes the chain from genesis to its end.
func runSlots(ctx context.Context, s *setup, client *chain.Client, out io.Writer) (result chainResult, err error) {
	ready := time.Now()
	lead := max(leastLead, millis(s.Plan.SlotMS)) + time.Duration(s.Plan.Validators)*leadPerValidator
	forLogs := time.Duration(s.Plan.Operators*s.Plan.Operators) * leadPerPair
	if s.DKG {
		forLogs += time.Duration(s.Plan.Operators*s.Plan.Validators) * leadPerLoggedKey
	}
	lead += min(forLogs, mostLeadForLogs)
	if izar := s.Plan.IzarEpoch; izar != nil && *izar == 0 {
		lead += millis(s.Plan.SlotMS) // no lane signs in the slot after a start slot
	}
	zero, err := client.Start(ctx, ready.Add(lead))
	if err != nil {
		return result, err
	}
	say(out, "All operators are ready. Slot 0 begins in %.0f s, and %d slots take %v",
		time.Until(zero).Seconds(), s.Plan.Slots, millis(s.Plan.EndMS()))
	result = chainResult{Run: s.ID, ReadyMS: ready.UnixMilli(), ZeroMS: zero.UnixMilli()}
	if err := machine.SleepUntil(ctx, zero.Add(-millis(measuringLeadMS))); err != nil {
		return result, err
	}
	shown, setUpCPU := 0, machine.OwnCPU()
	for end, last := zero.Add(millis(s.Plan.EndMS())+linger), false; !last; {
		look, next := client.Stats, time.Now().Add(pollInterval)
		if last = next.After(end); last {
			look, next = client.Finish, end
		}
		if err := machine.SleepUntil(ctx, next); err != nil {
			return result, err
		}
		if result.Stats, err = look(ctx); err != nil {
			return result, err
		}
		for ; shown < len(result.Stats.Slots); shown++ {
			say(out, "%s", slotLine(s.Plan, result.Stats.Slots[shown], len(result.Stats.Slashed)))
		}
	}
	result.CPUS = (machine.OwnCPU() - setUpCPU).Seconds()
	return result, nil
}

// slotLine tells how a slot went, and how many operators each event touched before its deadline.
func slotLine(plan *scenario.Plan, slot chain.SlotStats, slashed int) string {
	line := fmt.Sprintf("slot %3d  attestations %4d/%-4d  proposals %d/%d  p50 %4d ms  p99 %4d ms", slot.Number,
		slot.Attestations.Landed, slot.Attestations.Owed, slot.Proposals.Landed, slot.Proposals.Owed, slot.P50.Milliseconds(), slot.P99.Milliseconds())
	if plan.SyncCommittee > 0 {
		line += fmt.Sprintf("  sync %d/%d", slot.SyncMessages.Landed, slot.SyncMessages.Owed)
	}
	if plan.SyncCommittee > 0 || plan.Aggregation {
		line += fmt.Sprintf("  last slot's aggregates %d", slot.EarlierAggregates)
	}
	startMS, touched := int64(slot.Number)*plan.SlotMS, map[scenario.Action]int{}
	for _, f := range plan.Faults {
		if f.Touches(startMS, startMS+plan.TimesOf(slot.Number).Deadline-1) {
			touched[f.Do]++
		}
	}
	for _, do := range slices.Sorted(maps.Keys(touched)) {
		line += fmt.Sprintf("  %s:%d", do, touched[do])
	}
	if slashed > 0 {
		line += fmt.Sprintf("  SLASHED:%d", slashed)
	}
	return line
}

// rollCall hears from the hosts which operators are ready.
type rollCall struct {
	setup    *setup
	complete chan struct{}

	mu    sync.Mutex
	ready map[uint32]bool
}

// hostIdentity names a host. It opens the host's journal, and the host sends it to the chain once its operators have had time to link.
type hostIdentity struct {
	Run       duty.Root `json:"run"`
	Operators Range     `json:"operators"`
}

func newRollCall(s *setup) *rollCall {
	return &rollCall{setup: s, complete: make(chan struct{}), ready: map[uint32]bool{}}
}

func (r *rollCall) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var host hostIdentity
	err := json.NewDecoder(io.LimitReader(request.Body, 1<<10)).Decode(&host)
	if err == nil {
		err = r.hear(host)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_, _ = io.WriteString(w, "{}")
}

func (r *rollCall) hear(host hostIdentity) error {
	if host.Run != r.setup.ID {
		return fmt.Errorf("this chain belongs to another run than operators %v", host.Operators)
	}
	if err := host.Operators.within(r.setup.Plan); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for id := range host.Operators.each {
		if !r.ready[id] {
			if r.ready[id] = true; len(r.ready) == r.setup.Plan.Operators {
				close(r.complete)
			}
		}
	}
	return nil
}
