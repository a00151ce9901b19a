package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

// The first node shows a creation's switch before its mandate, where it is void.
func TestAVoidRecordIsPaidForAgainOnlyIfNoNodeDisputesTheLog(t *testing.T) {
	for disputes, records := range map[bool]int{false: 4, true: 2} { // the mandate's transaction fills the nonce before the new switch
		t.Run(fmt.Sprint("the fallback has another log: ", disputes), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.giveSpares(w.pool, poolsNode+1)
				w.plan(four)
				began := duty.Slot(w.epoch()) * slotsPerEpoch
				w.at("waiting for finality", 1, func() {
					w.swapTwoRecords()
					if disputes {
						w.ledger.SetFault(poolsNode+1, ledger.Fault{ForkAfter: began})
					}
					time.Sleep(epochLength / slotsPerEpoch)
				})
				outcome, err := w.pool.Create(w.within(30))
				if w.equal("records", w.laneLength(), records); disputes {
					w.refused("show different logs", err)
				} else {
					w.done(outcome, err)
				}
			})
		})
	}
}

func TestAVoidRecordIsNotPaidForAgainOnOneNodesWord(t *testing.T) {
	for refusal, spares := range map[string][]uint32{"on one node's word": nil, "only execution node": {poolsNode + 1}} {
		t.Run(refusal, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.giveSpares(w.pool, spares...)
				w.plan(four)
				w.at("waiting for finality", 1, func() {
					w.swapTwoRecords()
					w.ledger.SetFault(poolsNode+1, ledger.Fault{Down: true})
					time.Sleep(epochLength / slotsPerEpoch)
				})
				outcome, err := w.pool.Create(w.within(30))
				if w.equal("records", w.laneLength(), 2); spares == nil {
					w.fails(refusal, outcome)
				} else {
					w.refused(refusal, err)
				}
			})
		})
	}
}

// swapTwoRecords has a reorg put the lane's second record first, where it is void.
func (w *world) swapTwoRecords() {
	lane := w.pool.State().Lane.ID
	sent := w.ledger.Records(lane)
	w.ledger.Reorg(slotsPerEpoch, true)
	for _, r := range []ledger.Record{sent[1], sent[0]} {
		w.ledger.Submit(anchor.Append{Lane: lane, Seal: r.Seal, Body: r.Body}.Call())
	}
}
