package chain

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// gloasBed is a chain in its first slot under Gloas, and a client that shares no code with the operator's.
type gloasBed struct {
	*testbed
	t       *testing.T
	network ethspec.Network
}

func newGloasBed(t *testing.T, keys string) gloasBed {
	b := newTestbed(t, longSlots+", gloas_epoch: 0, "+keys).startNow(t)
	cluster := ok(record.ClusterFile.Load(b.Dir))
	return gloasBed{b, t, cluster.Network()}
}

func (b gloasBed) signRoot(index duty.ValidatorIndex, root duty.Root) phase0.BLSSignature {
	v := b.Cluster.Validator(index)
	var partials []tbls.Partial
	for _, id := range v.Operators[:v.Committee().Threshold()] {
		share := b.keys.Secrets[id].Shares[v.GenerationID()]
		partials = append(partials, tbls.Partial{X: v.X(id), Point: share.SignPartial(tbls.Hash(root[:]))})
	}
	return phase0.BLSSignature(ok(tbls.Combine(partials)))
}

// rootOf returns the signing root of an extra duty's message.
func (b gloasBed) rootOf(kind ethspec.Kind, signed any) duty.Root {
	return ok(b.network.Read(kind, ok(json.Marshal(signed)))).Root
}

// ask sends JSON to a node, fails unless the answer has a status and holds a text, and returns the answer.
func (b gloasBed) ask(operator uint32, route string, body any, status int, text string) []byte {
	b.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	request := ok(http.NewRequest(method, b.BeaconURL(operator)+path, bytes.NewReader(ok(json.Marshal(body)))))
	request.Header.Set(versionHeader, ethspec.Gloas)
	_, bare := body.(*gloas.SignedExecutionPayloadEnvelope)
	request.Header.Set("Eth-Blob-Data-Included", fmt.Sprint(!bare))
	response := ok(http.DefaultClient.Do(request)) //nolint:bodyclose // closed below
	defer func() { _ = response.Body.Close() }()
	answer := ok(io.ReadAll(response.Body))
	if response.StatusCode != status || !bytes.Contains(answer, []byte(text)) {
		b.t.Fatalf("%.80s: got %d %.300s, not %d with %q", route, response.StatusCode, answer, status, text)
	}
	return answer
}

func dataOf[T any](t *testing.T, answer []byte) *T {
	var wrapped struct{ Data T }
	if err := json.Unmarshal(answer, &wrapped); err != nil {
		t.Fatal(err)
	}
	return &wrapped.Data
}

func (b gloasBed) blockRoute(version int, d duty.Duty) string {
	epoch := b.world.epochOf(d.Slot)
	reveal := b.signRoot(d.Validator, b.network.SigningRoot(ethspec.Randao, epoch, ethspec.Number(epoch)))
	return fmt.Sprintf("/eth/v%d/validator/blocks/%d?include_payload=true&randao_reveal=%#x", version, d.Slot, reveal)
}

func (b gloasBed) signBlock(block *gloas.BeaconBlock) *gloas.SignedBeaconBlock {
	root := b.network.SigningRoot(ethspec.BeaconProposer, firstEpoch, ethspec.RootOf(block))
	signature := b.signRoot(duty.ValidatorIndex(block.ProposerIndex), root)
	return &gloas.SignedBeaconBlock{Message: block, Signature: signature}
}

func (b gloasBed) prefer(d duty.Duty, dependentRoot duty.Root, to duty.Address) []*gloas.SignedProposerPreferences {
	signed := &gloas.SignedProposerPreferences{Message: &gloas.ProposerPreferences{
		DependentRoot:  phase0.Root(dependentRoot),
		ProposalSlot:   phase0.Slot(d.Slot),
		ValidatorIndex: phase0.ValidatorIndex(d.Validator),
		FeeRecipient:   bellatrix.ExecutionAddress(to),
		TargetGasLimit: 100_000_000,
	}}
	signed.Signature = b.signRoot(d.Validator, b.rootOf(ethspec.Preferences, signed))
	return []*gloas.SignedProposerPreferences{signed}
}

const (
	postBlock       = "POST /eth/v2/beacon/blocks"
	postEnvelope    = "POST /eth/v1/beacon/execution_payload_envelopes"
	postPreferences = "POST /eth/v1/validator/proposer_preferences"
)

func TestTheTimesShrinkAtTheGloasFork(t *testing.T) {
	w := NewWorld(planOf("{validators: 4, operators: 4, committee_sizes: {4: 1}, slots_per_epoch: 2, gloas_epoch: 1, " +
		"ethereum_times: true, block_ms: [2000, 2000], first_block_ms: [3000, 3000]}"))
	moments := [][3]time.Duration{{3000, 4000, 8000}, {2000, 4000, 8000}, {2250, 3000, 6000}, {1500, 3000, 6000}}
	for number, want := range moments {
		s := w.first + duty.Slot(number)
		for i, got := range []time.Duration{w.BlockAt(s), w.timesOf(s).proposalDeadline, w.timesOf(s).deadline} {
			if got-w.Start(s) != want[i]*time.Millisecond {
				t.Errorf("slot %d: moment %d is %v, not %d ms", number, i, got-w.Start(s), want[i])
			}
		}
	}
}

func TestANodeVotesByWhenItSawThePayload(t *testing.T) {
	const chain = "{validators: 4, operators: 4, committee_sizes: {4: 1}, gloas_epoch: 0, block_ms: [1000, 1000], "
	for keys, want := range map[string]string{
		"payload_ms: [5249, 5249]": "present true, blobs true, index 1",
		"payload_ms: [5250, 5250]": "present false, blobs true, index 1",
		"payload_ms: [9000, 9000]": "present false, blobs false, index 1",
		"withheld_share: 1":        "present false, blobs false, index 0",
	} {
		w := NewWorld(planOf(chain + keys + "}"))
		if w.View(1, 749*time.Millisecond).PayloadAttestation(w.first) != nil {
			t.Errorf("%s: there is data before the block", keys)
		}
		data := w.View(1, 8*time.Second).PayloadAttestation(w.first)
		sameSlot, _ := w.View(1, 11*time.Second).Attestation(w.first)
		nextSlot, _ := w.View(1, 12*time.Second).Attestation(w.first + 1)
		got := fmt.Sprintf("present %v, blobs %v, index %d",
			data.PayloadPresent, data.BlobDataAvailable, nextSlot.Index)
		if got != want || sameSlot.Index != 0 {
			t.Errorf("%s: %s, and index %d in the block's own slot", keys, got, sameSlot.Index)
		}
	}
}

func TestIndexZeroAgainstOneIsADoubleVote(t *testing.T) {
	var judge Judge
	vote := duty.Attestation{Slot: 9, Target: duty.Checkpoint{Epoch: 1}}
	judge.Hear(1, vote)
	vote.Index = 1
	if got := judge.Hear(1, vote); got != DoubleVote {
		t.Errorf("got %q", got)
	}
}

func TestBidsDifferBetweenNodesAndRise(t *testing.T) {
	w := NewWorld(planOf("{validators: 4, operators: 4, committee_sizes: {4: 1}, gloas_epoch: 0, builder_share: 0.5, " +
		"bid_gwei: [1000000, 1000000], bid_spread: 0.1, bid_rise: 0.05}"))
	market := w.PoolsMarket()
	first := w.View(1, 0).BestOffer(w.first, market)
	other := w.View(2, 0).BestOffer(w.first, market)
	later := w.View(1, 2*time.Second).BestOffer(w.first, market)
	if first.SelfBuilt || first.Gwei == other.Gwei || math.Abs(float64(later.Gwei)-1.1*float64(first.Gwei)) > 2 {
		t.Errorf("%+v, at another node %+v, and later %+v", first, other, later)
	}
	for _, terms := range []Terms{{BoostPercent: 0}, {BoostPercent: math.MaxUint64, MinBidGwei: 1_000_001}} {
		if offer := w.View(1, 0).BestOffer(w.first, Market{Gossip: &terms}); !offer.SelfBuilt {
			t.Errorf("with %+v the node took %+v", terms, offer)
		}
	}
	if offer := w.View(1, 0).BestOffer(w.first+1, market); !offer.SelfBuilt {
		t.Errorf("outside builder_share the node took %+v", offer)
	}
}

func TestOldEndpointsEndAtTheGloasFork(t *testing.T) {
	tier.RealTime(t)
	b := newGloasBed(t, "")
	b.ask(1, "GET "+b.blockRoute(3, b.world.Owed(b.world.first)[0]), nil, 400, "no blocks of Gloas")
	b.ask(1, "POST /eth/v1/validator/prepare_beacon_proposer", []int{}, 410, "")
	b.ask(1, "POST /eth/v1/validator/register_validator", []int{}, 410, "")
	b.ask(1, "POST /eth/v1/validator/duties/ptc/999", []string{"0"}, 400, "before the Gloas fork")
	b.ask(1, "POST /eth/v1/validator/duties/ptc/1002", []string{"0"}, 400, "later than the next")
	b.ask(1, "GET /eth/v1/config/spec", nil, 200, `"GLOAS_FORK_EPOCH":"1000"`)

	old := gloasBed{testbed: newTestbed(t, longSlots).startNow(t), t: t}
	old.ask(1, "GET /eth/v1/events?topics=head,head_v2", nil, 400, "head_v2")
	old.ask(1, postPreferences, nil, 404, "")
}

func TestASelfBuiltBlockAndItsEnvelope(t *testing.T) {
	tier.RealTime(t)
	b := newGloasBed(t, "own_blocks: true, blobs: 1")
	stream := ok(http.Get(b.BeaconURL(3) + "/eth/v1/events?topics=head_v2")) //nolint:bodyclose // closed below
	defer func() { _ = stream.Body.Close() }()
	events := bufio.NewScanner(stream.Body)
	expectHead := func(status string) {
		for events.Scan() && !strings.HasPrefix(events.Text(), "data: ") {
		}
		var head apiv1.HeadEventV2
		err := json.Unmarshal(bytes.TrimPrefix(events.Bytes(), []byte("data: ")), &head)
		if err != nil || head.PayloadStatus != status || duty.Slot(head.Slot) != b.world.first {
			t.Fatalf("the event is %s, not a head that is %s: %v", events.Text(), status, err)
		}
	}

	d := b.world.Owed(b.world.first)[0]
	built := dataOf[apigloas.BlockContents](t, b.ask(1, "POST "+b.blockRoute(4, d), &gloas.BuilderConfig{}, 200, ""))
	envelope := built.ExecutionPayloadEnvelope
	signed := &gloas.SignedExecutionPayloadEnvelope{Message: envelope}
	sign := func() {
		signed.Signature = b.signRoot(d.Validator, b.network.Envelope(d.Slot, ethspec.RootOf(envelope)))
	}
	sign()
	whole := &apigloas.SignedExecutionPayloadEnvelopeContents{
		SignedExecutionPayloadEnvelope: signed, KZGProofs: built.KZGProofs, Blobs: built.Blobs,
	}
	b.ask(1, postEnvelope, whole, 400, "does not have its block")
	b.ask(1, postBlock, &gloas.SignedBeaconBlock{Message: built.Block, Signature: signed.Signature}, 400, "signature")
	b.ask(1, postBlock, b.signBlock(built.Block), 200, "")
	expectHead("empty")

	b.ask(2, postEnvelope, signed, 400, "did not build")
	whole.Blobs[0][0]++
	b.ask(2, postEnvelope, whole, 400, "blobs and proofs")
	whole.Blobs[0][0]--
	envelope.Payload.FeeRecipient[0]++
	sign()
	b.ask(2, postEnvelope, whole, 400, "block hash")
	envelope.Payload.FeeRecipient[0]--
	b.ask(2, postEnvelope, whole, 400, "signature")
	sign()
	b.ask(2, postEnvelope, whole, 200, "")
	b.ask(1, postEnvelope, signed, 200, "")
	expectHead("full")

	ok(b.Finish(t.Context()))
	lines := ok(record.Envelopes.Load(b.Dir))
	offers := ok(record.Offers.Load(b.Dir))
	payloads := ok(record.Payloads.Load(b.Dir))
	if len(lines) != 6 || len(offers) != 4 || lines[5].Gwei != offers[0].Gwei || len(payloads) != 1 {
		t.Errorf("the record has the envelopes %+v and the offers %+v", lines, offers)
	}
}

func TestBuildersBidOnlyForPreferencesAndAValidAuth(t *testing.T) {
	tier.RealTime(t)
	b := newGloasBed(t, "builder_share: 1, unenforced_share: 0.25")
	d := b.world.Owed(b.world.first + 1)[0]
	auth := &gloas.SignedBuilderRequestAuth{
		Message: &gloas.BuilderRequestAuth{Data: []byte(builders.Builder(1).URL()), Slot: phase0.Slot(d.Slot)},
	}
	config := &gloas.BuilderConfig{BuilderBoostFactor: 100, Builders: []*gloas.BuilderEntry{
		{URL: auth.Message.Data, Auth: auth, MaxExecutionPayment: math.MaxUint64, BuilderBoostFactor: 100},
	}}
	route := "POST " + b.blockRoute(4, d)
	auth.Signature = b.signRoot(d.Validator, b.rootOf(ethspec.BuilderAuth, auth))
	b.ask(1, route, config, 200, `"execution_payload_included":true`)

	dependentRoot := func(version int) duty.Root {
		var answer struct {
			Root duty.Root `json:"dependent_root"`
		}
		route := fmt.Sprintf("GET /eth/v%d/validator/duties/proposer/1000", version)
		_ = json.Unmarshal(b.ask(1, route, nil, 200, ""), &answer)
		return answer.Root
	}
	pool := duty.Address{7}
	forged := b.prefer(d, dependentRoot(2), pool)
	forged[0].Message.TargetGasLimit++
	b.ask(1, postPreferences, forged, 400, "signature")
	b.ask(1, postPreferences, b.prefer(d, dependentRoot(1), pool), 400, "does not depend")
	b.ask(1, postPreferences, b.prefer(b.world.Owed(b.world.first)[0], dependentRoot(2), pool), 400, "has begun")
	b.ask(1, postPreferences, b.prefer(d, dependentRoot(2), pool), 200, "")
	b.ask(2, postPreferences, b.prefer(d, dependentRoot(2), pool), 200, "")
	b.ask(2, postPreferences, b.prefer(d, dependentRoot(2), duty.Address{8}), 400, "came first")

	block := dataOf[gloas.BeaconBlock](t, b.ask(3, route, config, 200, `"execution_payload_included":false`))
	bid := block.Body.SignedExecutionPayloadBid.Message
	if bid.BuilderIndex != 1 || bid.ExecutionPayment == 0 || duty.Address(bid.FeeRecipient) != pool ||
		bid.GasLimit != parentGasLimit+gasLimitStep {
		t.Errorf("the direct bid is %v", bid)
	}
	b.ask(1, postBlock, b.signBlock(block), 200, "")
	bid.Value++
	b.ask(1, postBlock, b.signBlock(block), 400, "not that builder's")

	// The library's own root of an auth is wrong. The builder keeps silent, and only its gossiped bid is left.
	wrongRoot := ethspec.RootOf(auth.Message)
	wrongRoot = ethspec.SigningRoot(ethspec.RequestAuth, ethspec.GenesisVersion, duty.Root{}, wrongRoot)
	auth.Signature = b.signRoot(d.Validator, wrongRoot)
	b.ask(3, route, config, 200, `"execution_payment":"0"`)
}

func TestPayloadAttestationsAreJudged(t *testing.T) {
	tier.RealTime(t)
	b := newGloasBed(t, "payload_committee: 1")
	const pool = "POST /eth/v1/beacon/pool/payload_attestations"
	everyone := strings.Split("01234567", "")
	seats := *dataOf[[]proposerDuty](t, b.ask(1, "POST /eth/v1/validator/duties/ptc/1000", everyone, 200, ""))
	seated := b.world.payloadCommittee(b.world.first).Members[0].Validator
	if len(seats) != 2 || (seats[0].Slot == b.world.first) != (seats[0].Validator == seated) {
		t.Fatalf("the seats are %+v", seats)
	}
	route := fmt.Sprint("GET /eth/v1/validator/payload_attestation_data?slot=", b.world.first)
	data := dataOf[gloas.PayloadAttestationData](t, b.ask(1, route, nil, 200, `"payload_present":true`))
	vote := func(v, signer duty.ValidatorIndex) []*gloas.PayloadAttestationMessage {
		m := &gloas.PayloadAttestationMessage{ValidatorIndex: phase0.ValidatorIndex(v), Data: data}
		m.Signature = b.signRoot(signer, b.rootOf(ethspec.PayloadAttestation, m))
		return []*gloas.PayloadAttestationMessage{m}
	}
	other := (seated + 1) % 8
	b.ask(1, pool, vote(seated, other), 200, "")
	b.ask(1, pool, vote(other, other), 200, "")
	b.ask(1, pool, vote(seated, seated), 200, "")
	data.BeaconBlockRoot[0]++
	b.ask(1, pool, vote(seated, seated), 400, "no such block")

	ok(b.Finish(t.Context()))
	var verdicts []string
	for _, line := range ok(record.Extras.Load(b.Dir)) {
		verdicts = append(verdicts, line.Verdict)
	}
	const want = "refused: the signature is false; not owed; accepted; refused: the node has no such block in that slot"
	if got := strings.Join(verdicts, "; "); got != want {
		t.Errorf("the verdicts are: %s", got)
	}
}

func TestGloasAnswersFitTheOpenAPIDescription(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	checkBidAnswers(t, "payload_committee: 4")
}

func TestHezeAnswersFitTheOpenAPIDescription(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	checkBidAnswers(t, "payload_committee: 4, heze_epoch: 0")
}

func checkBidAnswers(t *testing.T, keys string) {
	b := newGloasBed(t, keys)
	var trials []trial
	try := func(request string, body any) {
		a := b.exchange(t, request, body)
		if a.status != http.StatusOK {
			t.Fatalf("%s: %d: %v", request, a.status, a.body)
		}
		trials = append(trials, trial{request, a})
	}
	d := b.world.Owed(b.world.first)[0]
	route := "POST " + b.blockRoute(4, d)
	try(route, &gloas.BuilderConfig{})
	root := trials[0].body.(object)["data"].(object)["execution_payload_envelope"].(object)["beacon_block_root"]
	try(strings.Replace(route, "=true", "=false", 1), &gloas.BuilderConfig{})
	try(fmt.Sprintf("GET /eth/v1/validator/execution_payload_envelopes/%d/%v", d.Slot, root), nil)
	try("GET /eth/v2/validator/duties/proposer/1000", nil)
	try("POST /eth/v1/validator/duties/ptc/1000", []string{"0", "1"})
	try(fmt.Sprint("GET /eth/v1/validator/payload_attestation_data?slot=", d.Slot), nil)
	try("POST /eth/v1/beacon/states/head/builders", object{})
	checkAgainstDescription(t, trials)
}
