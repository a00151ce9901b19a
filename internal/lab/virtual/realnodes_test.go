package virtual_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

// Each test puts one habit of a real client before the simulated chain. They were written from the clients' sources.

func intoSlot(n *virtual.Network) time.Duration {
	slot, _ := n.Chain.SlotAt(time.Now())
	return time.Since(n.Chain.Start(slot))
}

func bodyOf(r *http.Request) []byte {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return body
}

func replay(w http.ResponseWriter, recorded *httptest.ResponseRecorder) {
	for name, values := range recorded.Header() {
		w.Header()[name] = values
	}
	w.WriteHeader(recorded.Code)
	_, _ = w.Write(recorded.Body.Bytes())
}

// Lighthouse 9.0.0 cannot decode a request for attestation data that has no committee_index.
func TestRealLighthouseNeedsACommitteeIndex(t *testing.T) {
	t.Parallel()
	for _, lighthouses := range []int{0, 1, 2, 3, 4} {
		t.Run(fmt.Sprint(lighthouses, "-of-4"), func(t *testing.T) {
			options := virtual.Options{Scenario: "{validators: 32, operators: 4, committee_sizes: {4: 1}, " +
				"slots: 32, slots_per_epoch: 8, gloas_epoch: 1, proposal_share: 0}"}
			options.Before = func(n *virtual.Network) {
				for _, o := range n.Operators()[:lighthouses] {
					o.Nodes[0].Use(virtual.On("/validator/attestation_data", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
						if !r.URL.Query().Has("committee_index") {
							http.Error(w, `{"code":400,"message":"BAD_REQUEST: invalid query"}`, http.StatusBadRequest)
							return
						}
						next.ServeHTTP(w, r)
					}))
				}
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(32)
				n.T.Logf("RESULT before the fork %+v; after it %+v", n.Landed(0, 8), n.Landed(8, 31))
				n.ExpectAllLanded(8, 31)
			})
		})
	}
}

const payloadsFor = `{validators: 32, operators: 4, committee_sizes: {4: 1}, slots: 32, gloas_epoch: 0, proposal_share: 0,
  payload_committee: 1, ethereum_times: true, block_ms: [1000, 1500], payload_ms: [500, 1000], withheld_share: %v}`

// votesSent counts the slots for which a payload attestation was published, by what it says.
func votesSent(n *virtual.Network) func() map[string]int {
	var mu sync.Mutex
	votes := map[string]string{}
	for _, o := range n.Operators() {
		o.Nodes[0].Use(virtual.On("/pool/payload_attestations", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			var list []struct{ Data map[string]any }
			_ = json.Unmarshal(bodyOf(r), &list)
			mu.Lock()
			for _, v := range list {
				votes[fmt.Sprint(v.Data["slot"])] = fmt.Sprintf("present=%v,blobs=%v", v.Data["payload_present"], v.Data["blob_data_available"])
			}
			mu.Unlock()
			next.ServeHTTP(w, r)
		}))
	}
	return func() map[string]int {
		mu.Lock()
		defer mu.Unlock()
		counts := map[string]int{}
		for _, vote := range votes {
			counts[vote]++
		}
		return counts
	}
}

// Prysm 7.5.0 answers 503 until 9 s into the slot, unless both the payload and the blobs have come.
func TestRealPrysmHoldsAnAbsentPayloadBack(t *testing.T) {
	t.Parallel()
	for _, prysms := range []int{0, 1, 2, 3, 4} {
		t.Run(fmt.Sprint(prysms, "-of-4"), func(t *testing.T) {
			var sent func() map[string]int
			options := virtual.Options{Scenario: fmt.Sprintf(payloadsFor, 0.5)}
			options.Before = func(n *virtual.Network) {
				sent = votesSent(n)
				for _, o := range n.Operators()[:prysms] {
					o.Nodes[0].Use(virtual.On("payload_attestation_data", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
						recorded := httptest.NewRecorder()
						next.ServeHTTP(recorded, r)
						if intoSlot(n) < n.Chain.SlotLength*3/4 && strings.Contains(recorded.Body.String(), "false") {
							http.Error(w, `{"code":503,"message":"not yet final"}`, http.StatusServiceUnavailable)
							return
						}
						replay(w, recorded)
					}))
				}
			}
			votes := virtual.Run(t, options, nil).Report.Gloas.PayloadAttestations
			t.Logf("RESULT %d of %d landed; sent %v", votes.LandedEligible, votes.Eligible, sent())
			if votes.LandedEligible < votes.Eligible {
				t.Fail()
			}
		})
	}
}

// The payload is in time, and the blobs come at 7 s. The specification says to wait for them until 9 s.
func TestRealBlobsMayComeUntilNineSeconds(t *testing.T) {
	t.Parallel()
	var sent func() map[string]int
	options := virtual.Options{Scenario: fmt.Sprintf(payloadsFor, 0)}
	options.Before = func(n *virtual.Network) {
		sent = votesSent(n)
		for _, o := range n.Operators() {
			o.Nodes[0].Use(virtual.Edit("payload_attestation_data", func(answer virtual.Object) {
				if intoSlot(n) < 7*time.Second {
					answer["data"].(virtual.Object)["blob_data_available"] = false
				}
			}))
		}
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(32)
		n.T.Logf("RESULT sent %v", sent())
		if sent()["present=true,blobs=false"] > 0 {
			n.T.Fail()
		}
	})
}

const ownBlocks = `{validators: 8, operators: 4, committee_sizes: {4: 1}, slots: 24, slots_per_epoch: 8, gloas_epoch: 0,
  ethereum_times: true, own_blocks: true, proposal_share: 0.6, block_kb: 4, blobs: 1, preparation: true}`

// Teku 26.12 answers 400 to an envelope that it has already. Here every node but the first to be told has it.
func TestRealTekuRefusesARepeatedEnvelope(t *testing.T) {
	t.Parallel()
	for _, teku := range []bool{false, true} {
		t.Run(fmt.Sprint("teku=", teku), func(t *testing.T) {
			var mu sync.Mutex
			seen, posts, gets, refusals, blocks := map[string]bool{}, 0, 0, 0, 0
			options := virtual.Options{Scenario: ownBlocks}
			options.Before = func(n *virtual.Network) {
				for _, o := range n.Operators() {
					o.Nodes[0].Use(virtual.On("/eth/v2/beacon/blocks", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
						mu.Lock()
						blocks++
						mu.Unlock()
						next.ServeHTTP(w, r)
					}))
					o.Nodes[0].Use(virtual.On("/beacon/execution_payload_envelopes", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
						if r.Method == http.MethodGet { // whether the node has imported it
							if r.Header.Get("Accept") == "application/octet-stream" { // the proof of the pool's log asks for JSON
								mu.Lock()
								gets++
								mu.Unlock()
							}
							next.ServeHTTP(w, r)
							return
						}
						body := string(bodyOf(r))
						mu.Lock()
						known := seen[body]
						posts++
						mu.Unlock()
						if known && teku {
							mu.Lock()
							refusals++
							mu.Unlock()
							http.Error(w, `{"code":400,"message":"Failed broadcast validation: Already received execution payload envelope"}`, http.StatusBadRequest)
							return
						}
						recorded := httptest.NewRecorder()
						next.ServeHTTP(recorded, r)
						mu.Lock()
						seen[body] = seen[body] || recorded.Code == http.StatusOK
						mu.Unlock()
						replay(w, recorded)
					}))
				}
			}
			report := virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(24)
				for _, o := range n.Operators() {
					overview, _ := o.Monitor().Overview(n.T.Context())
					n.T.Logf("RESULT warnings %v", overview.Warnings)
				}
			}).Report
			t.Logf("RESULT %d envelopes, %d landed, %d posts of them, %d posts of blocks", len(seen), report.Gloas.Envelopes.LandedEligible, posts, blocks)
			if posts > 4*len(seen) {
				t.Fail()
			}
			if gets > refusals || (refusals > 0) != teku {
				t.Errorf("the nodes were asked for an envelope %d times after %d refusals, want at most once for each", gets, refusals)
			}
		})
	}
}

// heldBack is an answer as a default nginx passes it on: nothing, not even the headers, until 4 KiB have gathered.
type heldBack struct {
	http.ResponseWriter
	held bytes.Buffer
}

func (w *heldBack) Write(p []byte) (int, error) { return w.held.Write(p) }

func (w *heldBack) FlushError() error {
	const buffer = 4096
	if w.held.Len() < buffer {
		return nil
	}
	if _, err := w.ResponseWriter.Write(w.held.Next(buffer)); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// zipping is an answer that a shared cache compressed for another client.
type zipping struct {
	http.ResponseWriter
	zip *gzip.Writer
}

func (w zipping) Write(p []byte) (int, error) { return w.zip.Write(p) }

// nginx stands in for a default nginx with a cache that other clients share.
func nginx(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/eth/v1/events" {
			next.ServeHTTP(&heldBack{ResponseWriter: w}, r)
			return
		}
		if !strings.Contains(r.URL.Path, "/config/") && !strings.Contains(r.URL.Path, "/duties/proposer/") {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		zip := gzip.NewWriter(w)
		next.ServeHTTP(zipping{w, zip}, r)
		_ = zip.Close() // fails only if the client has gone
	})
}

func TestBehindNginxVotesFollowTheBlockAndTheStatusNamesTheCure(t *testing.T) {
	t.Parallel()
	const blockAt = 1500 * time.Millisecond
	options := virtual.Options{Scenario: "validators: 32\nslots: 12\nproposal_share: 0\nblock_ms: [1500, 1500]"}
	options.Before = func(n *virtual.Network) {
		earlyRequest := virtual.On("attestation_data", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			slot, _ := n.Chain.SlotAt(time.Now())
			if into := time.Since(n.Chain.Start(slot)); into < blockAt && slot > 0 {
				n.T.Errorf("attestation data was asked for %v into slot %d, before the block", into, slot)
			}
			next.ServeHTTP(w, r)
		})
		for _, o := range n.Operators() {
			o.Nodes[0].Use(earlyRequest)
			o.Nodes[0].Use(nginx)
		}
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.ExpectAllLanded(0, 11)
		overview, err := n.Operator(1).Monitor().Overview(n.T.Context())
		if err != nil {
			n.T.Fatal(err)
		}
		for _, slot := range overview.Slots[3:] {
			if slot.SlowestMS > 1800 {
				n.T.Errorf("slot %d: the block came at %v, and we were done at %v ms", slot.Slot, blockAt,
					slot.SlowestMS)
			}
		}
		namesCure := func(c monitor.Concern) bool { return strings.Contains(c.Fix, "proxy_buffering off") }
		if !slices.ContainsFunc(overview.Warnings, namesCure) {
			n.T.Errorf("the warnings are %v", overview.Warnings)
		}
	})
}
