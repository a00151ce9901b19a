package chain

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	"github.com/attestantio/go-eth2-client/api/v1/fulu"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// longSlots keeps a whole test within measured slot 0.
const longSlots = "validators: 8, operators: 4, committee_sizes: {4: 1}, slots: 4, slots_per_epoch: 2, slot_ms: 60000, " +
	"deadline_ms: 50000, block_kb: 8"

// testbed is a running chain, and the keys of all its validators.
type testbed struct {
	*Client
	Config
	keys  *dealer.Keys
	world *World
	chain *duty.Chain
}

func newTestbed(t *testing.T, scenario string) *testbed {
	return newTestbedOn(t, scenario, ok(net.Listen("tcp", "127.0.0.1:0")))
}

func newTestbedOn(t *testing.T, scenario string, listener net.Listener) *testbed {
	plan := planOf("{" + scenario + "}")
	order := dealer.Order{Network: duty.Network{GenesisValidatorsRoot: duty.Root{1}, GenesisForkVersion: ethspec.GenesisVersion}, Committees: plan.Committees}
	for id := range plan.Operators {
		order.Addresses = append(order.Addresses, fmt.Sprintf("127.0.0.1:%d", 9000+id))
	}
	keys := ok(dealer.Deal(order, rand.Reader))
	b := &testbed{Client: NewClient(listener.Addr().String()), Config: Config{Plan: plan, Cluster: keys.Cluster, Dir: t.TempDir()}, keys: keys, world: NewWorld(plan)}
	served := make(chan error)
	go func() { served <- Serve(t.Context(), listener, b.Config) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return b
}

func (b *testbed) startAt(t *testing.T, at time.Time) *testbed {
	b.chain = b.world.Chain(ok(b.Start(t.Context(), at)), b.Cluster.Network)
	return b
}

func (b *testbed) startNow(t *testing.T) *testbed { return b.startAt(t, time.Now().Add(-time.Second)) }

func (b *testbed) node(operator uint32) *beacon.Client {
	node := ok(beacon.New(b.BeaconURL(operator)))
	_ = node.TakeNodesWord(context.Background()) // after a failure, each request fails
	return node
}

func (b *testbed) sign(index duty.ValidatorIndex, m duty.Message) tbls.Signature {
	v, root := b.Cluster.Validator(index), b.chain.SigningRoot(m)
	var partials []tbls.Partial
	for _, id := range v.Operators[:v.Committee().Threshold()] {
		partials = append(partials, tbls.Partial{X: v.X(id), Point: b.keys.Secrets[id].Shares[v.GenerationID()].SignPartial(tbls.Hash(root[:]))})
	}
	return ok(tbls.Combine(partials))
}

func (b *testbed) query(d duty.Duty) duty.Query {
	reveal := b.sign(d.Validator, d.As(duty.KindRandaoReveal).OnlyMessage(b.chain, duty.ProposerConfig{}))
	return b.chain.NewQuery(d, duty.ProposerConfig{FeeRecipient: b.Cluster.Validator(d.Validator).PolicyAt(0).Policy.FeeRecipient}, reveal, duty.Root{})
}

// perform does a duty with what an operator's node offers.
func (b *testbed) perform(t *testing.T, operator uint32, d duty.Duty) duty.Signed {
	value := ok(b.node(operator).Fetch(t.Context(), b.query(d)))
	return duty.Signed{Duty: d, Value: value, Signature: b.sign(d.Validator, value.Message())}
}

func TestStart(t *testing.T) {
	tier.RealTime(t)
	b := newTestbed(t, "validators: 4, operators: 4, committee_sizes: {4: 1}, slot_ms: 1234, deadline_ms: 1000")
	if _, err := b.node(1).Chain(t.Context()); !errors.Is(err, beacon.ErrNoGenesis) {
		t.Errorf("before the start: %v", err)
	}
	if _, known, err := b.StartTime(t.Context()); known || err != nil {
		t.Errorf("before the start: %v, %v", known, err)
	}
	at := time.Now().Add(time.Minute).Truncate(time.Millisecond)
	start := ok(b.Start(t.Context(), at))
	if start.Before(at) || start.Sub(at) >= time.Second || !ok(b.Start(t.Context(), time.Now())).Equal(start) {
		t.Errorf("asked for %v, got %v", at, start)
	}
	polled, _, _ := b.StartTime(t.Context())
	recorded := ok(record.ClusterFile.Load(b.Dir))
	if seen := ok(b.node(1).Chain(t.Context())).Start(recorded.FirstSlot); !seen.Equal(start) || !polled.Equal(start) ||
		recorded.StartMS(recorded.FirstSlot) != start.UnixMilli() || len(recorded.Validators) != 4 {
		t.Errorf("the start is %v, but %v to operators and %v to the lab", start, seen, polled)
	}
}

func TestVerdicts(t *testing.T) {
	tier.RealTime(t)
	b := newTestbed(t, longSlots+", events: [{at: 0, who: {ids: [2]}, do: bait, with: double}]").startNow(t)
	owed := b.world.Owed(b.world.first)
	block, first, second := b.perform(t, 1, owed[0]), b.perform(t, 1, owed[1]), b.perform(t, 1, owed[2])
	forged, stranger := b.perform(t, 2, owed[2]), first
	forged.Signature, stranger.Duty.Validator = first.Signature, 99
	past, unscheduled := owed[3], owed[3]
	past.Slot -= 2
	unscheduled.Slot++

	const refused = "refused: the signature is not that validator's"
	var want []string
	for _, step := range []struct {
		signed  duty.Signed
		verdict string
	}{
		{block, "accepted"}, {block, "repeat"}, {first, "accepted"}, {forged, refused}, {second, "accepted"}, {first, "repeat"},
		{stranger, refused}, {b.perform(t, 1, past), "late"}, {b.perform(t, 1, unscheduled), "not owed"},
		{b.perform(t, 2, owed[1]), "slashed: double vote"}, {b.perform(t, 3, owed[0]), "slashed: double proposal"},
	} {
		if err := b.node(1).Submit(t.Context(), []duty.Signed{step.signed}); err != nil {
			t.Fatal(err)
		}
		want = append(want, step.verdict)
	}
	stats := ok(b.Finish(t.Context()))
	slashed := slices.Compact(slices.Sorted(slices.Values([]duty.ValidatorIndex{owed[0].Validator, owed[1].Validator})))
	if len(stats.Slots) != 1 || stats.Slots[0].Attestations != (Tally{4, 2}) || stats.Slots[0].Proposals != (Tally{1, 1}) ||
		stats.BaitsServed != 2 || !slices.Equal(stats.Slashed, slashed) {
		t.Errorf("stats: %+v", stats)
	}
	var got []string
	for _, s := range ok(record.Submissions.Load(b.Dir)) {
		got = append(got, s.Verdict)
	}
	if !slices.Equal(got, want) {
		t.Errorf("verdicts: %q\nwant %q", got, want)
	}
	if duties, slots := ok(record.Duties.Load(b.Dir)), ok(record.Slots.Load(b.Dir)); len(duties) != 5 || len(slots) != 1 ||
		*slots[0].Head != first.Value.(duty.Attestation).Head || slots[0].Target != first.Value.(duty.Attestation).Target.Root || slots[0].SourceEpoch != firstEpoch-1 {
		t.Errorf("recorded %v and %v", duties, slots)
	}
	if b.node(1).Submit(t.Context(), []duty.Signed{first}) == nil {
		t.Error("took a submission after the finish")
	}
	if size := len(block.Value.Bytes()); size < 8<<10-offsetBytes || size > 8<<10 {
		t.Errorf("the block has %d bytes", size)
	}
	q := b.query(owed[0])
	q.RandaoReveal = first.Signature
	if _, err := b.node(1).Fetch(t.Context(), q); err == nil {
		t.Error("built a block on a false reveal")
	}
}

// TestJSON holds the answers against the decoders of a client that is not ours, which insist on every field.
func TestJSON(t *testing.T) {
	tier.RealTime(t)
	b := newTestbed(t, longSlots).startNow(t)
	exchange := func(path string, body []byte, into any) {
		method := http.MethodGet
		if body != nil {
			method = http.MethodPost
		}
		request := ok(http.NewRequest(method, b.BeaconURL(1)+path, bytes.NewReader(body)))
		request.Header.Set(versionHeader, "fulu")
		response := ok(http.DefaultClient.Do(request)) //nolint:bodyclose // closed below
		answer := ok(io.ReadAll(response.Body))
		err := response.Body.Close()
		if into != nil {
			err = json.Unmarshal(answer, &struct{ Data any }{into})
		}
		if err != nil || response.StatusCode != http.StatusOK || bytes.Contains(answer, []byte("null")) {
			t.Fatalf("%s: %v: %.2000s", path, err, answer)
		}
	}
	exchange("/eth/v1/beacon/genesis", nil, new(apiv1.Genesis))
	exchange("/eth/v1/node/syncing", nil, new(apiv1.SyncState))
	exchange("/eth/v1/node/version", nil, nil)
	exchange("/eth/v1/validator/duties/attester/1000", []byte(`["0","1"]`), new([]apiv1.AttesterDuty))
	exchange("/eth/v1/validator/duties/proposer/1000", nil, new([]apiv1.ProposerDuty))
	if err := json.Unmarshal(ok(json.Marshal(b.world.View(1, 0).Head())), new(apiv1.HeadEvent)); err != nil {
		t.Error(err)
	}

	proposal := b.world.Owed(b.world.first)[0]
	var contents fulu.BlockContents
	exchange(fmt.Sprintf("/eth/v3/validator/blocks/%d?randao_reveal=%v", proposal.Slot, b.query(proposal).RandaoReveal), nil, &contents)
	signed := object{"message": contents.Block, "signature": b.perform(t, 1, proposal).Signature}
	exchange("/eth/v2/beacon/blocks", ok(json.Marshal(object{"signed_block": signed, "kzg_proofs": []int{}, "blobs": []int{}})), nil)
	if stats := ok(b.Finish(t.Context())); stats.Slots[0].Proposals.Landed != 1 {
		t.Errorf("stats: %+v", stats)
	}
}

func TestBeaconDownHangsUntilItIsOver(t *testing.T) {
	tier.RealTime(t)
	b := newTestbed(t, longSlots+", events: [{at: 0, for: 0.025, who: {ids: [1]}, do: beacon_down}]").startNow(t)
	ok(b.node(1).CurrentSlot(t.Context()))
	if early := time.Until(b.chain.Start(b.world.first).Add(ms(1500))); early > 0 {
		t.Errorf("answered %v early", early)
	}
}

type listener struct{ duties func([]duty.Duty) }

func (listener) Head(duty.Slot, duty.Root) {}

func (listener) Trouble(error) {}

func (listener) PayloadStatus(duty.Root, bool) {}

func (listener) Misnamed([]tbls.PublicKey) {}

func (listener) Notice(slog.Level, string) {}

func (l listener) Duties(_ duty.Kind, _ duty.Epoch, duties []duty.Duty) { l.duties(duties) }

func TestFollowerHearsOfAReshuffle(t *testing.T) {
	tier.RealTime(t)
	b := newTestbed(t, longSlots+", events: [{at: 0.025, do: reshuffle}]").startNow(t)
	var validators []beacon.FollowedValidator
	for _, v := range b.Cluster.Validators() {
		validators = append(validators, beacon.FollowedValidator{Index: v.Index, PublicKey: v.PublicKey})
	}
	node := b.node(1)
	node.SetFollowed(beacon.Followed{Listed: validators})
	want, _ := attesters(b.world.View(1, ms(1500)), firstEpoch)
	ctx, heard := context.WithTimeout(t.Context(), 30*time.Second)
	defer heard()
	node.Follow(ctx, b.chain, time.Now, listener{func(duties []duty.Duty) {
		if slices.EqualFunc(duties, want, func(a, b duty.Duty) bool { return asSubmitted(a) == asSubmitted(b) }) {
			heard()
		}
	}})
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("never heard the new duties")
	}
}

func FuzzSubmissions(f *testing.F) {
	f.Add([]byte(`[{"attester_index":"1","data":{"slot":"2"},"signature":"0x` + strings.Repeat("00", 96) + `"}]`))
	f.Add([]byte(`{"signed_block":{"message":null},"kzg_proofs":[],"blobs":[]}`))
	f.Add(ok(buildBlock(duty.Query{}, duty.Root{}, duty.Root{}, 0).MarshalSSZ()))
	s := &server{world: worldOf("")}
	f.Fuzz(func(_ *testing.T, body []byte) {
		_, _ = parseAttestations(body)
		for _, ssz := range []bool{false, true} {
			_, _ = s.readBlock(body, ssz)
			_, _ = s.readBlindedBlock(body, ssz)
		}
	})
}
