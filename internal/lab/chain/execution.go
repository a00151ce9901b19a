package chain

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"strconv"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// This file serves the execution API at each beacon node's own address, and ties the ledger's blocks to the slots.

func (s *server) routeExecution(mux *http.ServeMux) {
	for _, node := range []string{"", "/operators/{operator}"} {
		mux.Handle("POST "+node+"/{$}", handler(s.execute))
		mux.HandleFunc("GET "+node+"/eth/v1/config/deposit_contract", s.Ledger.DepositContract)
	}
	mux.Handle("POST /operators/{operator}", handler(s.execute))
}

// execute answers before genesis too. A node that is down holds a request until it is back.
func (s *server) execute(w http.ResponseWriter, r *http.Request) error {
	operator, err := strconv.ParseUint(cmp.Or(r.PathValue("operator"), "0"), 10, 32)
	if err != nil || operator > uint64(s.Plan.Operators) {
		return &apiError{Code: http.StatusNotFound, Message: "no such operator"}
	}
	// Package http notices that a caller has gone only once the body is read.
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequest))
	if err != nil {
		return badRequest(err)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	if s.hasStarted() && !s.sleepUntil(r.Context(), s.takenUp(uint32(operator))) {
		return r.Context().Err()
	}
	for s.hasStarted() {
		view := s.world.View(uint32(operator), s.now())
		if !view.Down() && !view.under(scenario.ExecutionDown) {
			break
		}
		if !s.sleepUntil(r.Context(), view.NextChange()) {
			return r.Context().Err()
		}
	}
	s.Ledger.Node(uint32(operator)).ServeHTTP(w, r)
	return nil
}

// consensus is the world, as a ledger.Consensus. Every block has its payload.
type consensus struct{ *server }

func (c consensus) Head(node uint32) duty.Slot { return c.world.View(node, c.now()).headSlot() }

func (c consensus) Block(s duty.Slot) (came, orphaned bool) {
	b := c.world.blockOf(s)
	return b.came != never, c.world.orphaned(b)
}

// Final follows the checkpoint that the Beacon API names. Under Gloas, that finalises only the payload before its block.
func (c consensus) Final(head duty.Slot) duty.Slot {
	w := c.world
	checkpoint := w.canonicalAt(w.firstSlotOf(w.Source(w.Source(w.epochOf(head))))).slot
	if w.plan.HasGloas() && w.epochOf(checkpoint) >= firstEpoch+duty.Epoch(*w.plan.GloasEpoch) {
		return checkpoint - 1
	}
	return checkpoint
}

func (c consensus) Fork(node uint32) (after duty.Slot, forked bool) {
	for _, f := range c.world.faults[node] {
		if f.do == scenario.Fork && f.holds(c.now()) {
			return c.world.View(faultlessNode, f.from).headSlot(), true
		}
	}
	return 0, false
}
