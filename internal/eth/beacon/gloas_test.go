package beacon

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

var gloasVersion = duty.Version{7}

func TestAKnownNetworkTakesOnlyLaterForksFromItsNode(t *testing.T) {
	var mainnet duty.Network
	_ = mainnet.GenesisValidatorsRoot.UnmarshalText(
		[]byte("0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95"))
	nodeSpec := spec{Electra: &electraVersion, Fulu: &fuluVersion, Gloas: &gloasVersion}
	schedule := []fork{{duty.Version{8}, 600_000}, {gloasVersion, 500_000}, {fuluVersion, 411_392}}
	var chain duty.Chain
	chain.SetForks(withBuiltInForks(Claim{Network: mainnet, forks: nodeSpec.schedule(duty.Version{}, schedule)}))
	for epoch, want := range map[duty.Epoch]string{505_599: duty.Fulu, 505_600: duty.Gloas, 600_000: ""} {
		if got := chain.ForkAt(epoch); got.Name != want {
			t.Errorf("epoch %d is at %+v", epoch, got)
		}
	}
}

func headV2Event(status string) string {
	return fmt.Sprintf(`event: head_v2
data: {"version":"gloas","data":{"slot":"10","block":"%v","payload_status":%q,`+
		`"current_epoch_dependent_root":"%v","next_epoch_dependent_root":"%v","execution_optimistic":true}}

`, duty.Root{1}, status, duty.Root{2}, duty.Root{3})
}

func TestHeadV2IsReadAndAnUnknownStatusIsNone(t *testing.T) {
	var heads []head
	events := headV2Event("full") + headV2Event("pending") + headV2Event("novel") + headV2Event("empty")
	err := readEvents(strings.NewReader(events), func(h head) { heads = append(heads, h) }, func(duty.Root) {})
	var want []head
	for _, status := range []string{payloadFull, "", "", payloadEmpty} {
		want = append(want, head{
			Slot: 10, Block: duty.Root{1}, PreviousRoot: duty.Root{2}, CurrentRoot: duty.Root{3},
			Optimistic: true, payload: status,
		})
	}
	if !slices.Equal(heads, want) || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("%+v, and then %v", heads, err)
	}
}

// topicNode serves one topic of events, and refuses any other.
type topicNode string

func (topic topicNode) RoundTrip(request *http.Request) (*http.Response, error) {
	answer := &http.Response{StatusCode: http.StatusBadRequest, Header: http.Header{}, Body: http.NoBody}
	if request.URL.Query().Get("topics") == string(topic) {
		answer.StatusCode = http.StatusOK
		answer.Body = io.NopCloser(strings.NewReader(headV2Event("empty")))
	}
	return answer, nil
}

func TestHeadV2IsAskedOnlyOfANodeThatHasGloas(t *testing.T) {
	for _, test := range []struct {
		fork, served string
		opens        bool
	}{
		{duty.Fulu, headTopic, true}, {duty.Fulu, headV2Topic, false},
		{duty.Gloas, headTopic, true}, {duty.Gloas, headV2Topic, true},
	} {
		n := ok(New("http://node")).nodes()[0]
		n.http.Transport = topicNode(test.served)
		n.update(func(h *health) { h.forks = []duty.Fork{{Name: test.fork, Epoch: 100}} })
		opened := false
		err := n.streamEvents(t.Context(), func() { opened = true }, func(head) {}, func(duty.Root) {})
		if opened != test.opens {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

func TestAPayloadAttestationMustStateEverything(t *testing.T) {
	good := fmt.Sprintf(`{"version":"gloas","data":{"beacon_block_root":"%v","slot":"9",`+
		`"payload_present":true,"blob_data_available":false}}`, duty.Root{1})
	read := func(body string) (duty.Value, error) {
		q := duty.Query{Kind: duty.KindPayloadAttestation, Slot: 9}
		return parser(parsePayloadAttestation).run(queryAnswer{Query: q, fork: duty.Gloas, body: []byte(body)})
	}
	if got, err := read(good); got != (duty.PayloadAttestation{Block: duty.Root{1}, Slot: 9, PayloadPresent: true}) {
		t.Errorf("%+v: %v", got, err)
	}
	for old, flaw := range map[string]string{
		"gloas": "heze", `"9"`: `"8"`, "0x01": "0x00", "payload_present": "other", "blob_data_available": "other",
	} {
		if _, err := read(strings.Replace(good, old, flaw, 1)); err == nil {
			t.Errorf("an answer with %s for %s passed", flaw, old)
		}
	}
}

// listKeeper remembers the last proposal that it was told of.
type listKeeper struct {
	deafListener
	proposal duty.Duty
}

func (k *listKeeper) Duties(kind duty.Kind, _ duty.Epoch, duties []duty.Duty) {
	if kind == duty.KindProposal {
		k.proposal = duties[0]
	}
}

func TestListsFollowTheForkAndTheDependentRoots(t *testing.T) {
	chain := duty.NewChain(duty.Network{}, duty.ChainSpec{GenesisTime: 1, SlotMS: 1000, SlotsPerEpoch: 8, AggregateDue: 1})
	var keeper listKeeper
	lists := NewLists(chain, &keeper)
	source := dutySource{chain: chain}
	rootOf := func(e duty.Epoch) duty.Root { return duty.Root{byte(e)} }
	expectFetches := func(slot duty.Slot, want ...string) {
		t.Helper()
		var got []string
		requests, _ := lists.Due(chain.Start(slot).Add(chain.SlotLength/2), 0)
		for _, r := range requests {
			path := source.pathOf(listID{r.Kind, r.Epoch})
			got = append(got, strings.Replace(strings.TrimPrefix(path, "/eth/"), "/validator/duties", "", 1))
			root := rootOf(r.Epoch)
			if r.Kind == duty.KindPayloadAttestation && r.Epoch == 2 {
				root = rootOf(3) // the fork's own committees depend on the last block before it
			}
			lists.Fetched(r, root, []duty.Duty{{Kind: r.Kind}})
		}
		if !slices.Equal(got, want) {
			t.Errorf("slot %d: fetched %v, want %v", slot, got, want)
		}
	}
	expectFetches(8, "v1/proposer/1", "v1/attester/1", "v1/attester/2", "v1/proposer/2")

	chain.SetForks([]duty.Fork{{Name: duty.Fulu}, {Name: duty.Gloas, Epoch: 2}})
	expectFetches(9, "v1/attester/2", "v2/proposer/2")
	if keeper.proposal.DependentRoot != rootOf(2) {
		t.Errorf("the proposal is %+v", keeper.proposal)
	}
	expectFetches(16, "v1/attester/3", "v2/proposer/3", "v1/ptc/2", "v1/ptc/3")
	lists.HearHead(0, 16, duty.Root{9}, rootOf(2), rootOf(3))
	expectFetches(17)
	lists.HearHead(0, 17, duty.Root{9}, duty.Root{8}, rootOf(3))
	expectFetches(18, "v2/proposer/2", "v1/attester/2")
	lists.HearHead(0, 18, duty.Root{9}, rootOf(2), duty.Root{8})
	expectFetches(19, "v1/attester/3", "v2/proposer/3", "v1/ptc/2", "v1/ptc/3")
	lists.HearHead(0, 24, duty.Root{9}, duty.Root{7}, rootOf(4))
	expectFetches(24, "v2/proposer/3", "v1/attester/3", "v1/attester/4", "v2/proposer/4", "v1/ptc/3", "v1/ptc/4")
}
