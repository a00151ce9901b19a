package beacon

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

// exchange is a request that Prysm accepted, and its answer.
type exchange struct {
	Method, URI string
	Req, Resp   json.RawMessage
	Sent        http.Header `json:"req_headers"`
	Headers     http.Header `json:"resp_headers"`
}

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func decode[T any](text []byte) (v T) {
	err := json.Unmarshal(text, &v)
	return ok(v, err)
}

func captured(t *testing.T, name string) []byte {
	t.Helper()
	return ok(os.ReadFile(filepath.Join(vectors.Recording(), name)))
}

func capturedExchange(t *testing.T, name string) exchange {
	return decode[exchange](captured(t, "exchanges/"+name+".json"))
}

// replay answers as Prysm did, but only to the requests that it was sent.
func replay(t *testing.T, exchanges ...exchange) *Client {
	exchanges = append(exchanges,
		capturedExchange(t, "GET_eth_v1_beacon_genesis"),
		capturedExchange(t, "GET_eth_v1_config_fork_schedule"),
		capturedExchange(t, "GET_eth_v1_node_syncing"),
		exchange{Method: "GET", URI: "/eth/v1/config/spec", Resp: captured(t, "spec.json")})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, e := range exchanges {
			sent := httptest.NewRequest(e.Method, e.URI, nil).URL
			if r.Method != e.Method || r.URL.Path != sent.Path {
				continue
			}
			if got, want := r.Header.Get(versionHeader), e.Sent.Get(versionHeader); want != "" && got != want {
				t.Errorf("the version is %q, want %q", got, want)
			}
			if r.Header.Get("Content-Type") == contentSSZ {
				w.WriteHeader(http.StatusUnsupportedMediaType)
				return
			}
			for _, key := range []string{"slot", "committee_index", "randao_reveal", "attestation_data_root", "subcommittee_index", "beacon_block_root"} {
				if got, want := r.URL.Query().Get(key), sent.Query().Get(key); got != want {
					t.Errorf("%s is %q, want %q", key, got, want)
				}
			}
			if body := ok(io.ReadAll(r.Body)); len(body) > 0 && !reflect.DeepEqual(decode[any](body), decode[any](e.Req)) {
				t.Errorf("sent %s\nwant %s", body, e.Req)
			}
			for key, values := range e.Headers {
				w.Header()[key] = values
			}
			_, _ = w.Write(e.Resp)
			return
		}
		http.NotFound(w, r)
	}))
	t.Cleanup(server.Close)
	c := ok(New(server.URL))
	if err := c.TakeNodesWord(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestPrysmChain(t *testing.T) {
	tier.RealTime(t)
	c := replay(t)
	chain := ok(c.Chain(t.Context()))
	if chain.Genesis.Unix() != 1799050904 || chain.SlotLength != 2*time.Second || chain.SlotsPerEpoch != 32 ||
		chain.ForkAt(0).Version.String() != "0x20000095" || !strings.HasPrefix(chain.GenesisValidatorsRoot.String(), "0x83431ec7") {
		t.Errorf("got %+v", chain)
	}
	if chain.ProposalDeadline.Milliseconds() != 666 || chain.Deadline.Milliseconds() != 1333 || chain.CapellaVersion.String() != "0x20000092" ||
		chain.AggregatorsPerCommittee != 16 || chain.AggregatorsPerSyncSubnet != 16 || chain.SyncCommitteeSize != 512 || chain.SyncPeriod != 256 {
		t.Errorf("got %+v", chain)
	}
	if slots := ok(c.CurrentSlot(t.Context())); slots != (Slots{20, 20}) {
		t.Errorf("current slot is %d", slots)
	}
}

func TestPrysmAttestation(t *testing.T) {
	tier.RealTime(t)
	submission := capturedExchange(t, "POST_eth_v2_beacon_pool_attestations")
	c := replay(t, capturedExchange(t, "GET_eth_v1_validator_attestation_data"), submission)
	d := duty.Duty{Kind: duty.KindAttestation, Slot: 21, Validator: 58}
	value := ok(c.Fetch(t.Context(), duty.Query{Kind: d.Kind, Slot: d.Slot}))
	signature := decode[[]singleAttestation[tbls.Signature]](submission.Req)[0].Signature
	if err := c.Submit(t.Context(), []duty.Signed{{Duty: d, Value: value, Signature: signature}}); err != nil {
		t.Fatal(err)
	}
}

func TestPrysmProposal(t *testing.T) {
	tier.RealTime(t)
	submission := capturedExchange(t, "POST_eth_v2_beacon_blocks")
	c := replay(t, capturedExchange(t, "GET_eth_v3_validator_blocks"), submission)
	signed := decode[fulu.SignedBlockContents](submission.Req).SignedBlock
	d := duty.Duty{Kind: duty.KindProposal, Slot: 65, Validator: 58}
	q := (&duty.Chain{SlotsPerEpoch: 32}).NewQuery(d, duty.ProposerConfig{FeeRecipient: duty.Address{1}}, tbls.Signature(signed.Message.Body.RANDAOReveal), duty.Root{})
	value := ok(c.Fetch(t.Context(), q))
	if err := c.Submit(t.Context(), []duty.Signed{{Duty: d, Value: value, Signature: tbls.Signature(signed.Signature)}}); err != nil {
		t.Fatal(err)
	}
	q.Proposer++
	if _, err := c.Fetch(t.Context(), q); err == nil {
		t.Error("took another proposer's block")
	}
}

func TestPrysmDuties(t *testing.T) {
	tier.RealTime(t)
	attesters := capturedExchange(t, "POST_eth_v1_validator_duties_attester")
	proposers := capturedExchange(t, "GET_eth_v1_validator_duties_proposer")
	c := replay(t, attesters, proposers)
	fetch := func(e exchange, kind duty.Kind) dutyList {
		var keys []FollowedValidator
		for _, d := range ok(parseData[[]struct {
			Key   tbls.PublicKey      `json:"pubkey"`
			Index duty.ValidatorIndex `json:"validator_index,string"`
		}](e.Resp)) {
			keys = append(keys, FollowedValidator{Index: d.Index, PublicKey: d.Key})
		}
		return ok(dutySource{c, &duty.Chain{SlotsPerEpoch: 32}, newValidatorSet(keys)}.fetch(t.Context(), listID{kind, 0}, 0))
	}
	list := fetch(attesters, duty.KindAttestation)
	if len(list.duties) != 4 || list.duties[2] != (duty.Duty{Kind: duty.KindAttestation, Slot: 21, Validator: 58, CommitteeLength: 2, CommitteesAtSlot: 1}) ||
		!strings.HasPrefix(list.dependentRoot.String(), "0x5108aacd") {
		t.Errorf("attesters: %+v", list)
	}
	if list := fetch(proposers, duty.KindProposal); len(list.duties) != 31 {
		t.Errorf("proposers: %+v", list)
	}
}

// capturedValidators returns the four whose requests were captured.
func capturedValidators(t *testing.T) (validators []FollowedValidator) {
	for _, a := range ok(parseData[[]assignment](capturedExchange(t, "POST_eth_v1_validator_duties_sync").Resp)) {
		validators = append(validators, FollowedValidator{Index: a.Validator, PublicKey: a.PublicKey.padded, Policies: []duty.PolicyChange{{Policy: duty.Policy{FeeRecipient: duty.Address{1}}}}})
	}
	return validators
}

func TestPrysmSubscriptionsAndPreparation(t *testing.T) {
	tier.RealTime(t)
	subscriptions := capturedExchange(t, "POST_eth_v1_validator_sync_committee_subscriptions")
	subscriptions.Req = bytes.ReplaceAll(subscriptions.Req, []byte(`"until_epoch": "2"`), []byte(`"until_epoch": "256"`))
	c := replay(t, subscriptions, capturedExchange(t, "POST_eth_v1_validator_duties_sync"), capturedExchange(t, "POST_eth_v1_validator_duties_attester"),
		capturedExchange(t, "POST_eth_v1_validator_beacon_committee_subscriptions"), capturedExchange(t, "POST_eth_v1_validator_prepare_beacon_proposer"))
	c.SetValidators(capturedValidators(t))
	f := follower{dutySource: dutySource{c, ok(c.Chain(t.Context())), c.validators.Load()}, now: time.Now}

	members := ok(f.fetch(t.Context(), listID{duty.KindSyncMessage, 0}, 0))
	if last := (duty.Duty{Kind: duty.KindSyncMessage, Slot: 31, Validator: 59, Subnets: 0b1101}); len(members.duties) != 4*32 || members.duties[4*32-1] != last {
		t.Errorf("sync duties: %+v", members.duties)
	}
	attesters := ok(f.fetch(t.Context(), listID{duty.KindAttestation, 0}, 0))
	if err := errors.Join(f.announce(t.Context(), members, 0), c.Subscribe(t.Context(), attesters.duties), f.prepare(t.Context())); err != nil {
		t.Error(err)
	}
}

func TestPrysmSyncMessages(t *testing.T) {
	tier.RealTime(t)
	submission := capturedExchange(t, "POST_eth_v1_beacon_pool_sync_committees")
	c := replay(t, capturedExchange(t, "GET_eth_v1_beacon_blocks_root"), submission)
	value := ok(c.Fetch(t.Context(), duty.Query{Kind: duty.KindSyncMessage, Slot: 21}))
	var done []duty.Signed
	for i, s := range decode[[]struct{ Signature tbls.Signature }](submission.Req) {
		d := duty.Duty{Kind: duty.KindSyncMessage, Slot: 21, Validator: duty.ValidatorIndex(56 + i)}
		done = append(done, duty.Signed{Duty: d, Value: value, Signature: s.Signature})
	}
	if err := c.Submit(t.Context(), done); err != nil {
		t.Fatal(err)
	}
}

func TestPrysmAggregatesAndContributions(t *testing.T) {
	tier.RealTime(t)
	for _, test := range []struct {
		duty.Duty
		get, about, post string
	}{
		{duty.Duty{Kind: duty.KindAggregate, Slot: 21, Validator: 58}, "v2_validator_aggregate_attestation", "attestation_data_root", "v2_validator_aggregate_and_proofs"},
		{duty.Duty{Kind: duty.KindContribution, Slot: 21, Validator: 57}, "v1_validator_sync_committee_contribution", "beacon_block_root", "v1_validator_contribution_and_proofs"},
	} {
		offered, submission := capturedExchange(t, "GET_eth_"+test.get), capturedExchange(t, "POST_eth_"+test.post)
		sent := decode[[]struct {
			Message struct {
				Proof tbls.Signature `json:"selection_proof"`
			}
			Signature tbls.Signature
		}](submission.Req)[0]
		about := ok(url.Parse(offered.URI)).Query().Get(test.about)
		c, q := replay(t, offered, submission), (&duty.Chain{SlotsPerEpoch: 32}).NewQuery(test.Duty, duty.ProposerConfig{}, sent.Message.Proof, decode[duty.Root](encode(about)))
		if err := c.Submit(t.Context(), []duty.Signed{{Duty: test.Duty, Value: ok(c.Fetch(t.Context(), q)), Signature: sent.Signature}}); err != nil {
			t.Error(err)
		}
		offered.URI, q.About = strings.Replace(offered.URI, about, duty.Root{1}.String(), 1), duty.Root{1}
		if _, err := replay(t, offered).Fetch(t.Context(), q); err == nil {
			t.Errorf("took a %v of something else", test.Kind)
		}
	}
}

func TestPrysmValidators(t *testing.T) {
	tier.RealTime(t)
	lookUp, validators := capturedExchange(t, "POST_eth_v1_beacon_states_validators"), capturedValidators(t)
	keys := []tbls.PublicKey{{1}}
	for _, v := range validators {
		keys = append(keys, v.PublicKey)
	}
	lookUp.Req = encode(object{"ids": keys})
	c := replay(t, lookUp, exchange{Method: "GET", URI: "/eth/v1/beacon/states/head/finality_checkpoints", Resp: captured(t, "finality.json")})
	want := ValidatorState{Index: 58, Status: ongoing}
	if err := want.Credentials.UnmarshalText([]byte("0x0024ffce3c14ae9e8b58dbfda2022f287b4c3563a07236e04ef6b2cb22972157")); err != nil {
		t.Fatal(err)
	}
	if known := ok(c.Validators(t.Context(), keys)); len(known) != 4 || known[keys[3]] != want {
		t.Errorf("got %v", known)
	}
	if epoch := ok(c.Justified(t.Context(), 5)); epoch != 4 {
		t.Errorf("epoch %d is justified", epoch)
	}
}
