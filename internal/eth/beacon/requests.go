package beacon

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file reads what the requests of withdrawal addresses have left in the head state. Only a pool asks.

const (
	maxRequestQueue = 64 << 20
	maxState        = 1 << 31
	// stateTimeout is the longest silence within a state. A node encodes all of it before it sends any.
	stateTimeout = 3 * time.Minute
)

// PendingWithdrawal is a part of a balance that is on its way out.
type PendingWithdrawal struct {
	Validator duty.ValidatorIndex `json:"validator_index,string"`
	Gwei      uint64              `json:"amount,string"`
}

// PendingConsolidation is a source that has exited, or soon will, and whose balance has yet to move.
type PendingConsolidation struct {
	Source duty.ValidatorIndex `json:"source_index,string"`
	Target duty.ValidatorIndex `json:"target_index,string"`
}

// RequestState is what decides, besides the validators, whether the chain takes a request.
type RequestState struct {
	Withdrawals    []PendingWithdrawal
	Consolidations []PendingConsolidation
	Finalized      duty.Epoch
	// ServiceEpochs is how long a validator must have been active before it may exit, or have a part withdrawn.
	ServiceEpochs duty.Epoch
	// WithdrawalEpochs is how long after its exit a validator's stake is paid out, or consolidated.
	WithdrawalEpochs duty.Epoch
}

// RequestState reads the head's.
func (c *Client) RequestState(ctx context.Context) (state RequestState, err error) {
	const head = "/eth/v1/beacon/states/head/"
	constants, err := dataOfState[struct {
		Period duty.Epoch `json:"SHARD_COMMITTEE_PERIOD,string"`
		Delay  duty.Epoch `json:"MIN_VALIDATOR_WITHDRAWABILITY_DELAY,string"`
	}](ctx, c, "/eth/v1/config/spec")
	if err != nil {
		return state, err
	}
	checkpoints, err := dataOfState[struct{ Finalized duty.Checkpoint }](ctx, c, head+"finality_checkpoints")
	if err != nil {
		return state, err
	}
	state.ServiceEpochs, state.WithdrawalEpochs, state.Finalized = constants.Period, constants.Delay, checkpoints.Finalized.Epoch
	if state.Withdrawals, err = dataOfState[[]PendingWithdrawal](ctx, c, head+"pending_partial_withdrawals"); err != nil {
		return state, err
	}
	state.Consolidations, err = dataOfState[[]PendingConsolidation](ctx, c, head+"pending_consolidations")
	return state, err
}

func dataOfState[T any](ctx context.Context, c *Client, path string) (T, error) {
	r := request{path: path, limit: maxRequestQueue}
	return askOfState(ctx, c, r, func(ctx context.Context, n *node) (T, error) { return callForData[T](ctx, n, r) })
}

// PQRegistration is what Heze's state holds of one validator for Izar, in the order of its encoding.
// One with another target is a consolidation, and has no key, root or cap.
type PQRegistration struct {
	Validator duty.ValidatorIndex
	Key       xmss.PublicKey
	VRFRoot   vrf.Node
	Target    duty.ValidatorIndex
	CapEther  uint16
	Slot      duty.Slot // of its latest write
}

// PQRegistrations returns all of the head's, in the state's order. The Beacon API has no endpoint for them, so this reads
// through the whole state: some hundreds of megabytes on mainnet. It asks one node at a time.
func (c *Client) PQRegistrations(ctx context.Context) ([]PQRegistration, error) {
	var errs []error
	for _, n := range c.nodes() {
		err := c.admit(ctx, n)
		if err == nil {
			err = n.checkSync(ctx)
		}
		if err == nil && c.seemsStuck(n) {
			err = fmt.Errorf("beacon node %s: its head is over an epoch old", n.name)
		}
		if err == nil {
			var all []PQRegistration
			if all, err = n.pqRegistrations(ctx); err == nil {
				return all, nil
			}
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

func (n *node) pqRegistrations(ctx context.Context) ([]PQRegistration, error) {
	preset, err := callForData[struct {
		Slots uint32 `json:"SLOTS_PER_HISTORICAL_ROOT,string"`
	}](ctx, n, request{path: "/eth/v1/config/spec"})
	if err != nil {
		return nil, err
	}
	r := request{path: "/eth/v2/debug/beacon/states/head", accept: contentSSZ, limit: maxState, timeout: stateTimeout}
	answer, err := n.open(ctx, r)
	if err != nil {
		return nil, fmt.Errorf("%w; registrations can be read only from a node that serves its debug endpoints", err)
	}
	defer answer.close()
	if fork := answer.Header.Get(versionHeader); !strings.EqualFold(fork, "heze") {
		return nil, n.failed(r, fmt.Errorf("its state is of the fork %.20q, and only Heze's has registrations", fork))
	}
	all, err := readPQRegistrations(answer, preset.Slots)
	if err != nil {
		return nil, n.failed(r, fmt.Errorf("this is no state of Heze in SSZ: %w", err))
	}
	return all, nil
}

// readPQRegistrations needs only two facts of the state's layout. Its first offset follows the block and state roots,
// and says where its fixed part ends. The last two fields of that part are the offsets of the two lists of registrations.
func readPQRegistrations(encoded io.Reader, historicalSlots uint32) (all []PQRegistration, _ error) {
	const beforeRoots = 8 + 32 + 8 + 16 + 112 // the genesis time and root, the slot, the fork and the latest header
	state := &stateReader{Reader: bufio.NewReaderSize(encoded, 1<<16)}
	fixedEnd := state.offsetAt(beforeRoots + 2*32*int64(historicalSlots))
	from, to := state.offsetAt(fixedEnd-8), state.offsetAt(fixedEnd-4)
	size := int64(binary.Size(PQRegistration{}))
	if state.err == nil && (to < from || to > maxState || (to-from)%size != 0) {
		return nil, errOffsets
	}
	for state.skipTo(from); state.err == nil && state.at < to; {
		var r PQRegistration
		state.read(&r)
		all = append(all, r)
	}
	if state.err != nil {
		return nil, state.err
	}
	return all, nil
}

var errOffsets = errors.New("its offsets are out of order")

// stateReader only goes forwards, and does nothing after its first error.
type stateReader struct {
	*bufio.Reader
	at  int64
	err error
}

func (s *stateReader) skipTo(place int64) {
	if s.err == nil && place < s.at {
		s.err = errOffsets
	}
	if s.err == nil {
		_, s.err = s.Discard(int(place - s.at))
		s.at = place
	}
}

func (s *stateReader) read(into any) {
	if s.err == nil {
		s.err = binary.Read(s.Reader, binary.LittleEndian, into)
		s.at += int64(binary.Size(into))
	}
}

func (s *stateReader) offsetAt(place int64) int64 {
	var offset uint32
	s.skipTo(place)
	s.read(&offset)
	return int64(offset)
}
