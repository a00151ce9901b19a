package chain

import (
	"runtime"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/duty"
)

// batchSize is large enough that the pairing is a small part of a batch's cost.
const batchSize = 512

// claim says that a validator signed a message. The messages that can be submitted are comparable.
type claim struct {
	validator duty.ValidatorIndex
	message   duty.Message
	signature bls.Signature
}

// verify returns the claims that are true. It checks each distinct claim once, in batches of one message.
func (l *ledger) verify(submissions []submission) map[claim]bool {
	valid := map[claim]bool{}
	byMessage := map[duty.Message][]claim{}
	for _, s := range submissions {
		if _, seen := valid[s.claim]; !seen {
			valid[s.claim] = false
			byMessage[s.message] = append(byMessage[s.message], s.claim)
		}
	}

	var mu sync.Mutex
	var workers sync.WaitGroup
	cores := make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)) // the rest stay free for requests
	for message, claims := range byMessage {
		digest := l.network.Slashable(message, l.world.plan.SlotsPerEpoch)
		for batch := range slices.Chunk(claims, batchSize) {
			cores <- struct{}{}
			workers.Go(func() {
				defer func() { <-cores }()
				signed := make([]bls.Claim, len(batch))
				for i, c := range batch {
					signed[i] = bls.Claim{Key: l.registry.key(c.validator), Signature: c.signature}
				}
				results := bls.VerifyBatch(digest, signed)
				mu.Lock()
				defer mu.Unlock()
				for i, c := range batch {
					valid[c] = results[i]
				}
			})
		}
	}
	workers.Wait()
	return valid
}
