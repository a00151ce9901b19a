package beacon

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"

	apielectra "github.com/attestantio/go-eth2-client/api/v1/electra"
	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// maxBlockAnswer leaves room for the largest block that the links carry, as hex. The decoder takes seven times as much.
const maxBlockAnswer = 2*duty.MaxBlock + 1<<20

// maxBlockValues is for a block in JSON. The longest honest lists are those of an attester slashing, with 2 × 131,072
// indices, and of the transactions and deposit requests, with under 75,000 values.
const maxBlockValues = 400_000

// Fetch returns the value for a query, from a node that is neither syncing nor optimistic.
func (c *Client) Fetch(ctx context.Context, q duty.Query) (duty.Value, error) {
	if !q.Kind.Agreed() {
		return nil, fmt.Errorf("a beacon node has no value for a %v", q.Kind)
	}
	fetch := c.fetch
	if q.Builder && (duty.Fork{Name: q.Fork}).Rules().SeparatePayload {
		fetch = c.fetchWithBuilders
	}
	value, err := fetch(ctx, q)
	if err == nil && q.Kind == duty.KindProposal {
		c.noteBlockBuilt(q.Slot)
	}
	return value, err
}

func (c *Client) fetch(ctx context.Context, q duty.Query) (duty.Value, error) {
	askNodes := ask[duty.Value]
	switch q.Kind {
	case duty.KindProposal:
		askNodes = askPatiently[duty.Value]
	case duty.KindAttestation:
		askNodes = askForVote
	case duty.KindPayloadAttestation:
		if chain := c.chain.Load(); chain != nil {
			c.payloadDue(chain, q.Slot) // before any node can hold the request up
		}
	}
	return askNodes(ctx, c, func(ctx context.Context, n *node) (duty.Value, error) {
		chain := c.chain.Load()
		epoch := chain.EpochOf(q.Slot)
		if err := cmp.Or(chain.CheckFork(epoch), n.checkSameFork(chain, epoch)); err != nil {
			return nil, err
		}
		syncChecked := make(chan error, 1)
		if n.mayBeInSync() && !n.isInSyncIn(q.Slot) { // a slow node leaves no time for one request after the other
			go func() { syncChecked <- n.checkSyncIn(ctx, q.Slot) }()
		} else if err := n.checkSyncIn(ctx, q.Slot); err != nil {
			return nil, err
		} else {
			close(syncChecked)
		}
		q := q
		if q.Builder && !chain.RulesIn(epoch).SeparatePayload {
			q.Builder = n.buildersKnow(q, epoch)
		}
		r, parse := questionFor(q, chain.RulesIn(epoch))
		body, header, err := n.call(ctx, r)
		if err := <-syncChecked; err != nil {
			return nil, err
		}
		if q.Kind == duty.KindPayloadAttestation && refusedWith(err, http.StatusNoContent) {
			return nil, n.failed(r, duty.ErrNoBlock)
		}
		if q.Kind == duty.KindPayloadAttestation && refusedWith(err, http.StatusServiceUnavailable) {
			return nil, fmt.Errorf("%w; %w", err, duty.ErrNotFinal) // Prysm gives no vote that may still change
		}
		if err != nil {
			return nil, err
		}
		value, err := parse.run(queryAnswer{q, chain.ForkAt(epoch).Name, body, header})
		if err != nil {
			return nil, n.failed(r, err)
		}
		return n.judgeValue(ctx, r, body, value)
	})
}

// judgeValue holds a value to what else its node has said.
func (n *node) judgeValue(ctx context.Context, r request, body []byte, value duty.Value) (_ duty.Value, err error) {
	switch value := value.(type) {
	case duty.PayloadAttestation:
		timed, err := n.owner.timePayload(n, value)
		if err != nil {
			return nil, n.failed(r, err)
		}
		return timed, nil
	case duty.Attestation:
		err = n.checkVotedHead(ctx, value)
	case duty.SyncMessage:
		_, err = judged[rootAnswer](ctx, n, r, body)
	}
	if err != nil {
		return nil, err
	}
	return value, nil
}

// queryAnswer is a node's answer to a query.
type queryAnswer struct {
	duty.Query
	fork   string
	body   []byte
	header http.Header
}

func (answer queryAnswer) checkBlocksFork() error {
	if version := answer.header.Get(versionHeader); !strings.EqualFold(version, answer.fork) {
		return fmt.Errorf("the block is of fork %.20q, not %s", version, answer.fork)
	}
	return nil
}

// parser reads the value in an answer.
type parser func(queryAnswer) (duty.Value, error)

// decodingHuge lets one answer at a time be decoded that is longer than any block in SSZ, so that hostile nodes do not add up.
var decodingHuge sync.Mutex

// run parses an answer, and holds the value against the query.
func (parse parser) run(answer queryAnswer) (value duty.Value, err error) {
	// The library's JSON decoders were not written for hostile input.
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("malformed %v: %v", answer.Kind, r)
		}
	}()
	if len(answer.body) > duty.MaxBlock {
		decodingHuge.Lock()
		defer decodingHuge.Unlock()
	}
	if value, err = parse(answer); err != nil {
		return nil, err
	}
	return value, value.Fits(duty.View{Query: answer.Query, Own: value})
}

// questionFor returns a nil parser for a kind that has no value to fetch.
func questionFor(q duty.Query, rules *duty.Rules) (request, parser) {
	at := func(format string, args ...any) request { return request{path: fmt.Sprintf(format, args...)} }
	if rules.SeparatePayload && q.Kind == duty.KindProposal {
		return bidBlockRequest(q), parseBidBlock
	}
	switch q.Kind {
	case duty.KindAttestation:
		// The Beacon API drops the committee's index at Gloas, but Lighthouse refuses a request without it.
		return at("/eth/v1/validator/attestation_data?slot=%d&committee_index=0", q.Slot), parseAttestation
	case duty.KindPayloadAttestation:
		return at("/eth/v1/validator/payload_attestation_data?slot=%d", q.Slot), parsePayloadAttestation
	case duty.KindSyncMessage:
		return at("/eth/v1/beacon/blocks/head/root"), parseHead
	case duty.KindAggregate:
		return at("/eth/v2/validator/aggregate_attestation?slot=%d&committee_index=%d&attestation_data_root=%v",
			q.Slot, q.CommitteeIndex, q.About), parseAggregate
	case duty.KindContribution:
		return at("/eth/v1/validator/sync_committee_contribution?slot=%d&subcommittee_index=%d&beacon_block_root=%v",
			q.Slot, q.CommitteeIndex, q.About), parseContribution
	case duty.KindProposal:
		r := at("/eth/v3/validator/blocks/%d?randao_reveal=%v", q.Slot, q.RandaoReveal)
		if q.Graffiti != (duty.Graffiti{}) {
			r.path += fmt.Sprintf("&graffiti=%v", duty.Root(q.Graffiti))
		}
		if !q.Builder {
			r.path += "&builder_boost_factor=0" // the node's own payload, whatever a builder bids
		}
		r.accept, r.limit = contentSSZ+";q=1.0,"+contentJSON+";q=0.9", maxBlockAnswer
		return r, parseBlock
	}
	return request{}, nil
}

func parseAttestation(answer queryAnswer) (duty.Value, error) {
	data, err := parseData[duty.Attestation](answer.body)
	hasPayloadStatus := data.Index == 1 && duty.Fork{Name: answer.fork}.Rules().SeparatePayload
	if err == nil && (data.Index != 0 && !hasPayloadStatus || data.Head == duty.Root{}) {
		err = fmt.Errorf("%+v is not attestation data", data)
	}
	return data, err
}

type rootAnswer struct{ Root duty.Root }

func (a rootAnswer) block() duty.Root { return a.Root }

func parseHead(answer queryAnswer) (duty.Value, error) {
	block, _, err := unwrap[rootAnswer](answer.body) // see judgeValue
	if err == nil && block.Root == (duty.Root{}) {
		err = errNoData
	}
	return duty.SyncMessage{Slot: answer.Slot, Head: block.Root}, err
}

func parseAggregate(answer queryAnswer) (duty.Value, error) {
	sum, err := parseData[electra.Attestation](answer.body)
	if err != nil {
		return nil, err
	}
	a, err := duty.NewAggregate(answer.fork, &electra.AggregateAndProof{
		AggregatorIndex: phase0.ValidatorIndex(answer.Aggregator),
		Aggregate:       &sum,
		SelectionProof:  phase0.BLSSignature(answer.Proof),
	})
	if err == nil && a.Data.Root() != answer.About {
		err = fmt.Errorf("the aggregate is of other votes: %+v", a.Data)
	}
	return a, err
}

func parseContribution(answer queryAnswer) (duty.Value, error) {
	sum, err := parseData[altair.SyncCommitteeContribution](answer.body)
	if err != nil {
		return nil, err
	}
	c, err := duty.NewContribution(&altair.ContributionAndProof{
		AggregatorIndex: phase0.ValidatorIndex(answer.Aggregator),
		Contribution:    &sum,
		SelectionProof:  phase0.BLSSignature(answer.Proof),
	})
	asked := duty.SyncMessage{Slot: answer.Slot, Head: answer.About}
	if err == nil && (c.Data != asked || c.Subnet != answer.CommitteeIndex) {
		err = fmt.Errorf("the contribution is of other messages: %+v in subnet %d", c.Data, c.Subnet)
	}
	return c, err
}

// checkBlocksSize refuses what can be no block of ours, before a decoder spends memory on it.
func (answer queryAnswer) checkBlocksSize() error {
	isSSZ := strings.HasPrefix(answer.header.Get("Content-Type"), contentSSZ)
	if size := len(answer.body); isSSZ && size > duty.MaxBlock {
		return fmt.Errorf("block: it takes %d bytes with its blobs, and the links carry %d", size, duty.MaxBlock)
	}
	if !isSSZ && bytes.Count(answer.body, []byte(",")) > maxBlockValues {
		return fmt.Errorf("block: it has over %d values", maxBlockValues)
	}
	return nil
}

func parseBlock(answer queryAnswer) (duty.Value, error) {
	value, err := readBlock(answer)
	if err != nil {
		return nil, err
	}
	switch gwei := gweiOf(answer.header.Get(payloadValueHeader)); block := value.(type) {
	case *duty.Block:
		block.PayloadGwei = gwei
	case *duty.BlindedBlock:
		block.PayloadGwei = gwei
	}
	return value, nil
}

// readBlock reads Electra's blocks as Fulu's, which differ only in how many proofs a blob has.
func readBlock(answer queryAnswer) (duty.Value, error) {
	if err := cmp.Or(answer.checkBlocksFork(), answer.checkBlocksSize()); err != nil {
		return nil, err
	}
	blinded := answer.header.Get(blindedHeader) == "true"
	ssz := strings.HasPrefix(answer.header.Get("Content-Type"), contentSSZ)
	switch {
	case blinded && ssz:
		return duty.ParseBlindedBlock(answer.body)
	case ssz:
		return duty.ParseBody(duty.KindProposal, answer.body)
	case blinded:
		block, err := parseData[apielectra.BlindedBeaconBlock](answer.body)
		if err != nil {
			return nil, err
		}
		return duty.NewBlindedBlock(&block)
	}
	contents, err := parseData[fulu.BlockContents](answer.body)
	if err != nil {
		return nil, err
	}
	return duty.NewBlock(&contents)
}
