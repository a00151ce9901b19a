package beacon

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

// exchange is a request that Prysm accepted, and its answer.
type exchange struct {
	Method, URI string
	Req, Resp   json.RawMessage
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
	return ok(os.ReadFile(filepath.Join(vectors.Dir(t, "beacon-capture"), name)))
}

func capturedExchange(t *testing.T, name string) exchange {
	return decode[exchange](captured(t, "exchanges/"+name+".json"))
}

func serve(t *testing.T, h http.HandlerFunc) *Client {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return ok(New(server.URL))
}

// replay answers as Prysm did, but only to the requests that it was sent.
func replay(t *testing.T, exchanges ...exchange) *Client {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		for _, e := range exchanges {
			sent := httptest.NewRequest(e.Method, e.URI, nil).URL
			if r.Method != e.Method || r.URL.Path != sent.Path {
				continue
			}
			if r.Header.Get("Content-Type") == contentSSZ {
				w.WriteHeader(http.StatusUnsupportedMediaType)
				return
			}
			for _, key := range []string{"slot", "committee_index", "randao_reveal"} {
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
	})
}

func TestPrysmChain(t *testing.T) {
	c := replay(t,
		capturedExchange(t, "GET_eth_v1_beacon_genesis"),
		capturedExchange(t, "GET_eth_v1_config_fork_schedule"),
		capturedExchange(t, "GET_eth_v1_node_syncing"),
		exchange{Method: "GET", URI: "/eth/v1/config/spec", Resp: captured(t, "spec.json")})
	chain := ok(c.Chain(t.Context()))
	if chain.Genesis.Unix() != 1799050904 || chain.SlotLength != 2*time.Second || chain.SlotsPerEpoch != 32 ||
		chain.ForkAt(0).Version.String() != "0x20000095" || !strings.HasPrefix(chain.GenesisValidatorsRoot.String(), "0x83431ec7") {
		t.Errorf("got %+v", chain)
	}
	if slot := ok(c.CurrentSlot(t.Context())); slot != 20 {
		t.Errorf("current slot is %d", slot)
	}
}

func TestPrysmAttestation(t *testing.T) {
	submission := capturedExchange(t, "POST_eth_v2_beacon_pool_attestations")
	c := replay(t, capturedExchange(t, "GET_eth_v1_validator_attestation_data"), submission)
	d := duty.Duty{Kind: duty.KindAttestation, Slot: 21, Validator: 58}
	value := ok(c.Fetch(t.Context(), duty.Query{Kind: d.Kind, Slot: d.Slot}))
	signature := decode[[]singleAttestation](submission.Req)[0].Signature
	if err := c.Submit(t.Context(), []duty.Signed{{Duty: d, Value: value, Signature: signature}}); err != nil {
		t.Fatal(err)
	}
}

func TestPrysmProposal(t *testing.T) {
	submission := capturedExchange(t, "POST_eth_v2_beacon_blocks")
	c := replay(t, capturedExchange(t, "GET_eth_v3_validator_blocks"), submission)
	signed := decode[fulu.SignedBlockContents](submission.Req).SignedBlock
	d := duty.Duty{Kind: duty.KindProposal, Slot: 65, Validator: 58}
	q := duty.NewQuery(d, duty.Wishes{FeeRecipient: duty.Address{1}}, bls.Signature(signed.Message.Body.RANDAOReveal), duty.Root{})
	value := ok(c.Fetch(t.Context(), q))
	if err := c.Submit(t.Context(), []duty.Signed{{Duty: d, Value: value, Signature: bls.Signature(signed.Signature)}}); err != nil {
		t.Fatal(err)
	}
	q.Proposer++
	if _, err := c.Fetch(t.Context(), q); err == nil {
		t.Error("took another proposer's block")
	}
}

func TestPrysmDuties(t *testing.T) {
	attesters := capturedExchange(t, "POST_eth_v1_validator_duties_attester")
	proposers := capturedExchange(t, "GET_eth_v1_validator_duties_proposer")
	c := replay(t, attesters, proposers)
	fetch := func(e exchange, kind duty.Kind) roster {
		var keys []Validator
		for _, d := range ok(parseData[[]struct {
			Key   bls.PublicKey       `json:"pubkey"`
			Index duty.ValidatorIndex `json:"validator_index,string"`
		}](e.Resp)) {
			keys = append(keys, Validator{Index: d.Index, PublicKey: d.Key})
		}
		return ok(dutySource{c, &duty.Chain{SlotsPerEpoch: 32}, newValidatorSet(keys)}.fetch(t.Context(), topic{kind, 0}, 0))
	}
	list := fetch(attesters, duty.KindAttestation)
	if len(list.duties) != 4 || list.duties[2] != (duty.Duty{Kind: duty.KindAttestation, Slot: 21, Validator: 58}) ||
		!strings.HasPrefix(list.dependentRoot.String(), "0x5108aacd") {
		t.Errorf("attesters: %+v", list)
	}
	if list := fetch(proposers, duty.KindProposal); len(list.duties) != 31 {
		t.Errorf("proposers: %+v", list)
	}
}
