package interop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// evidence is what the judge's node says of a run.
type evidence struct {
	slots duty.Slot // the duties of the slots below this one count

	finalised     duty.Epoch
	validators    []validator
	proposers     []proposer
	committees    []committee
	syncCommittee []index
	blocks        map[duty.Slot]block // the canonical ones
	slashings     int                 // waiting in the node's pools

	home, judged, rechecked metrics // of the three nodes

	// What came by gossip. The node announces an aggregate only if another node sent it, and then it is ours.
	aggregated    map[duty.Slot]bool
	contributions int
}

// An index is a validator's, in quotes.
type index duty.ValidatorIndex

func (i *index) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	*i = index(n)
	return err
}

func (i index) ours() bool { return i < ourValidators }

type validator struct {
	Status    string
	Validator struct{ Slashed bool }
}

type proposer struct {
	Slot  duty.Slot `json:",string"`
	Index index     `json:"validator_index"`
}

type committee struct {
	Slot       duty.Slot `json:",string"`
	Validators []index
}

type block struct {
	Proposer index  `json:"proposer_index"`
	Parent   string `json:"parent_root"`
	Body     struct {
		Attestations []attestation
		Sync         struct {
			Bits record.Hex `json:"sync_committee_bits"`
		} `json:"sync_aggregate"`
		Payload payload `json:"execution_payload"`
		Bid     *struct {
			Message struct {
				Blobs []record.Hex `json:"blob_kzg_commitments"`
			}
		} `json:"signed_execution_payload_bid"` // from Gloas on, in place of the payload and the blobs
		Blobs []record.Hex `json:"blob_kzg_commitments"`
		Exits []exit       `json:"voluntary_exits"`
	}
}

type payload struct {
	FeeRecipient string `json:"fee_recipient"`
	Transactions []record.Hex
}

// An attestation's bits are those of its slot's committee: so few validators make only one.
type attestation struct {
	Bits record.Hex `json:"aggregation_bits"`
	Data struct {
		Slot   duty.Slot `json:",string"`
		Head   string    `json:"beacon_block_root"`
		Target struct{ Root string }
	}
}

type exit struct {
	Message struct {
		Index index `json:"validator_index"`
	}
}

// listen notes aggregates and contributions, which no block names the maker of, until ctx ends.
func (e *evidence) listen(ctx context.Context, at node) error {
	e.aggregated = map[duty.Slot]bool{}
	return at.events(ctx, e.hear, "attestation", "contribution_and_proof")
}

func (e *evidence) hear(data []byte) error {
	var event struct {
		attestation
		Message *struct {
			Aggregator index `json:"aggregator_index"`
		}
	}
	if err := json.Unmarshal(data, &event); err != nil {
		return err
	}
	switch {
	case event.Message == nil:
		e.aggregated[event.Data.Slot] = true
	case event.Message.Aggregator.ours():
		e.contributions++
	}
	return nil
}

// gather reads the chain at the end of a run.
func (e *evidence) gather(ctx context.Context, net *network) (err error) {
	at := net.judge
	if _, e.finalised, err = at.progress(ctx); err != nil {
		return err
	}
	var sync struct{ Validators []index }
	err = errors.Join(e.home.read(ctx, net.home), e.rechecked.read(ctx, net.checker), e.gatherSlashings(ctx, at),
		at.get(ctx, "/eth/v1/beacon/states/head/sync_committees", &sync))
	if err != nil {
		return err
	}
	e.syncCommittee = sync.Validators
	return e.gatherDuties(ctx, at)
}

// gatherSlashings reads the validators, and what the node with the slasher has examined and found.
func (e *evidence) gatherSlashings(ctx context.Context, at node) error {
	var doubleVotes, doubleBlocks []any
	err := errors.Join(e.judged.read(ctx, at),
		at.get(ctx, "/eth/v1/beacon/states/head/validators", &e.validators),
		at.get(ctx, "/eth/v2/beacon/pool/attester_slashings", &doubleVotes),
		at.get(ctx, "/eth/v1/beacon/pool/proposer_slashings", &doubleBlocks))
	e.slashings = len(doubleVotes) + len(doubleBlocks)
	return err
}

// gatherDuties reads who had to propose and attest in each slot, and the blocks that came of it.
func (e *evidence) gatherDuties(ctx context.Context, at node) error {
	for epoch := range e.slots / slotsPerEpoch {
		var proposers []proposer
		var committees []committee
		err := errors.Join(at.get(ctx, fmt.Sprintf("/eth/v1/validator/duties/proposer/%d", epoch), &proposers),
			at.get(ctx, fmt.Sprintf("/eth/v1/beacon/states/%d/committees", epoch*slotsPerEpoch), &committees))
		if err != nil {
			return err
		}
		if len(committees) != slotsPerEpoch {
			return fmt.Errorf("epoch %d has %d committees, where one a slot was expected", epoch, len(committees))
		}
		e.proposers, e.committees = append(e.proposers, proposers...), append(e.committees, committees...)
	}
	return e.gatherBlocks(ctx, at)
}

// gatherBlocks walks from the head down to genesis, so that it meets no block but canonical ones.
func (e *evidence) gatherBlocks(ctx context.Context, at node) error {
	e.blocks = map[duty.Slot]block{}
	for id := "head"; ; {
		var signed struct {
			Message struct {
				block
				Slot duty.Slot `json:",string"`
			}
		}
		if err := at.get(ctx, "/eth/v2/beacon/blocks/"+id, &signed); err != nil || signed.Message.Slot == 0 {
			return err
		}
		if body := &signed.Message.Body; body.Bid != nil && signed.Message.Proposer.ours() {
			// A block of ours whose envelope the node lacks pays nobody, and is judged so.
			var envelope struct{ Message struct{ Payload payload } }
			_ = at.get(ctx, fmt.Sprint("/eth/v1/beacon/execution_payload_envelopes/", signed.Message.Slot), &envelope)
			body.Payload, body.Blobs = envelope.Message.Payload, body.Bid.Message.Blobs
		}
		e.blocks[signed.Message.Slot], id = signed.Message.block, signed.Message.Parent
	}
}
