package chain

import (
	"crypto/sha256"
	"net/http"
	"sync"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// dialect is how a node answers where clients differ. The zero value is the dialect "distance".
type dialect struct {
	version string // its answer to /eth/v1/node/version

	zeroDistance    bool // its sync_distance is 0 whenever it is in sync
	deniesExecution bool // it says el_offline while all is well
	listsUpToGloas  bool // its fork_schedule has no later fork, though its spec has

	needsCommitteeIndex bool // in a request for attestation data, under every fork
	keepsVotes          bool // it gives a slot's first attestation data again, whatever has happened since
	keepsPayloadVotes   bool // likewise for payload attestations
	holdsPayloadVotes   bool // until the blobs are due, it answers 503 unless both they and the payload have come
	untimedPayloads     bool // it calls a payload present once it has that, however late
	gossipOnly          bool // it sends no execution_payload_gossip for an envelope that came by its API, or before its block
	votesAsGloas        bool // it names Gloas as the version of payload attestation data, under every fork
	listsNoDebts        bool // it has no routes for what builders owe
	saysPending         bool // of some heads, as the status of their payload
	headV2FromGloas     bool // it takes the topic head_v2 at any time, and sends that event only from Gloas on
	executesLate        bool // it takes a payload in first, and is optimistic while it executes that
	doubtsEmptyFinal    bool // it calls its finalised block optimistic if that block's payload never came
	forgetsPreferences  bool // when it restarts: see restarts.go

	blockAgain, envelopeAgain *apiError // its answer to one that it has already; nil for a plain success
	passesOnEarlyEnvelopes    bool      // if it lacks the block, it answers 202 and drops the blobs
	// It imports a block that it is sent no sooner than one from gossip, and answers only then. An envelope that comes
	// meanwhile is kept without its blobs, and each later copy gets envelopeAgain.
	keepsEarlyEnvelopes bool

	retired retirement
}

// retirement says what becomes of fee recipients and registrations at Gloas.
type retirement int

const (
	gone        retirement = iota // they get 410
	stillServed                   // as before
	ignored                       // they get 200, and have no effect
)

// pendingEvery is how many slots apart the heads with the status "pending" are. How often Teku sends it is not known.
const pendingEvery = 4

// dialects has the habits of each client, as read in the source of the release that it names.
// Teku and Grandine have their flags for liveness set.
var dialects = map[string]dialect{
	scenario.DialectZero:    {zeroDistance: true},
	scenario.DialectCaching: {keepsVotes: true, keepsPayloadVotes: true},
	scenario.DialectLighthouse: {
		version: "Lighthouse/v9.0.0", needsCommitteeIndex: true, retired: stillServed,
		blockAgain: &apiError{Code: http.StatusAccepted, Message: "duplicate block"},
	},
	scenario.DialectTeku: {
		version: "teku/v26.12.1", zeroDistance: true, saysPending: true, keepsEarlyEnvelopes: true, forgetsPreferences: true,
		retired: ignored,
		envelopeAgain: &apiError{
			Code:    http.StatusBadRequest,
			Message: "Failed broadcast validation: Already received execution payload envelope",
		},
	},
	scenario.DialectNimbus: {
		version: "Nimbus/v26.12.1", zeroDistance: true, passesOnEarlyEnvelopes: true, listsUpToGloas: true,
		listsNoDebts: true, untimedPayloads: true, gossipOnly: true, headV2FromGloas: true, doubtsEmptyFinal: true,
		retired:       stillServed,
		envelopeAgain: &apiError{Code: http.StatusBadRequest, Message: "the envelope failed validation"},
	},
	scenario.DialectPrysm: {
		version: "Prysm/v7.5.0", deniesExecution: true, keepsVotes: true, holdsPayloadVotes: true, votesAsGloas: true,
		forgetsPreferences: true, retired: ignored,
	},
	scenario.DialectGrandine: {
		version: "Grandine/3.0.0", zeroDistance: true, executesLate: true, retired: stillServed,
		blockAgain:    &apiError{Code: http.StatusAccepted},
		envelopeAgain: &apiError{Code: http.StatusAccepted},
	},
}

func (v View) dialect() dialect { return dialects[v.world.plan.Dialect(v.operator)] }

func blockAgain(d dialect) *apiError    { return d.blockAgain }
func envelopeAgain(d dialect) *apiError { return d.envelopeAgain }

// gossip is what one node has taken, and every other node therefore has too.
type gossip struct {
	bodies sync.Map // the digests of the requests that published a block or an envelope

	mu       sync.Mutex
	block    duty.Root // of the latest envelope
	envelope encodable
}

type encodable interface{ MarshalSSZ() ([]byte, error) }

func (g *gossip) keepEnvelope(block duty.Root, envelope encodable) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.block, g.envelope = block, envelope
}

// repeatable has a node answer in its dialect to a valid block or envelope that any node was sent before.
// The record has that submission even so.
func (s *server) repeatable(serve func(*call) error, again func(dialect) *apiError) func(*call) error {
	return func(c *call) error {
		if err := serve(c); err != nil || !s.answersRepeats() {
			return err
		}
		_, repeated := s.gossip.bodies.LoadOrStore(sha256.Sum256(c.body), true)
		if answer := again(c.view.dialect()); repeated && answer != nil {
			return answer
		}
		return nil
	}
}

// answersRepeats reports whether any node tells a repeat from news. Other runs need not hash each block.
func (s *server) answersRepeats() bool {
	for _, name := range s.Plan.Dialects {
		if d := dialects[name]; d.blockAgain != nil || d.envelopeAgain != nil {
			return true
		}
	}
	return false
}

// pastEnvelope gives a payload that is empty, and has the hash by which the ledger knows it.
func (s *server) pastEnvelope(c *call, b block) error {
	payload := buildPayload(&gloas.ExecutionPayloadBid{Slot: phase0.Slot(b.slot)}, 0, noiseFrom(b.root))
	payload.BlockHash = s.payloadHash(c.view, b)
	return s.sendEnvelope(c, &gloas.SignedExecutionPayloadEnvelope{
		Message: &gloas.ExecutionPayloadEnvelope{Payload: payload, ExecutionRequests: noRequests(), BeaconBlockRoot: phase0.Root(b.root)},
	})
}

var errNoEnvelope = &apiError{Code: http.StatusNotFound, Message: "the node has no such envelope"}

// importedEnvelope knows the chain's envelopes, and the latest one of ours by its block's root.
func (s *server) importedEnvelope(c *call) error {
	if b, err := s.namedBlock(c); err == nil && s.world.underGloas(b.slot) && c.view.hasPayload(b) {
		return s.pastEnvelope(c, b)
	}
	s.gossip.mu.Lock()
	block, envelope := s.gossip.block, s.gossip.envelope
	s.gossip.mu.Unlock()
	if envelope == nil || c.request.PathValue("block") != block.String() || s.proposals.blockAt(c.view, block) == nil {
		return errNoEnvelope
	}
	return s.sendEnvelope(c, envelope)
}

// sendEnvelope gives Gloas's form under every fork.
func (s *server) sendEnvelope(c *call, envelope encodable) error {
	fork := s.forkName(c.view.slot)
	c.Header().Set(versionHeader, fork)
	return c.sendEncoded(envelope, object{"version": fork, "execution_optimistic": c.view.optimistic(), "finalized": false})
}
