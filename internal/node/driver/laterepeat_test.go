package driver

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/vectors"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// setClock is a platform whose clock may be set from anywhere.
type setClock struct {
	overloaded
	wall atomic.Pointer[time.Time]
}

func (p *setClock) Wall() time.Time { return *p.wall.Load() }

// recordedNode returns a client of a node that names its chain as Prysm did, and leaves each POST to take.
func recordedNode(t *testing.T, take http.HandlerFunc) *beacon.Client {
	read := func(name string) []byte { return testpool.Must(os.ReadFile(filepath.Join(vectors.Recording(), name))) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			take(w, r)
		case r.URL.Path == "/eth/v1/config/spec":
			_, _ = w.Write(read("spec.json"))
		default:
			var exchange struct{ Resp json.RawMessage }
			_ = json.Unmarshal(read("exchanges/GET"+strings.ReplaceAll(r.URL.Path, "/", "_")+".json"), &exchange)
			_, _ = w.Write(exchange.Resp)
		}
	}))
	t.Cleanup(server.Close)
	client := testpool.Must(beacon.New(server.URL))
	testpool.Must(0, client.TakeNodesWord(t.Context()))
	return client
}

func TestARequestIsRepeatedOnlyUntilTheDeadline(t *testing.T) {
	tier.RealTime(t)
	bid := &gloas.SignedExecutionPayloadBid{Message: new(gloas.ExecutionPayloadBid)}
	body := &gloas.BeaconBlockBody{SignedExecutionPayloadBid: bid}
	block := duty.Signed{
		Duty: duty.Duty{Kind: duty.KindProposal, Slot: 1}, Value: testpool.Must(duty.NewBidBlock(&gloas.BeaconBlock{Body: body})),
	}
	vote := duty.Signed{Duty: duty.Duty{Kind: duty.KindAttestation, Slot: 1}, Value: duty.Attestation{}}
	hangUp := func(http.ResponseWriter) { panic(http.ErrAbortHandler) }
	for name, c := range map[string]struct {
		done duty.Signed
		fail func(http.ResponseWriter)
	}{
		"a vote on a kept connection that dies":  {vote, hangUp},
		"a block on a kept connection that dies": {block, hangUp},
		"a block for a node that takes no SSZ": {
			block, func(w http.ResponseWriter) { w.WriteHeader(http.StatusUnsupportedMediaType) },
		},
	} {
		for failsAt, want := range map[time.Duration]error{-time.Millisecond: nil, 0: beacon.ErrTooLate} {
			platform, requests := new(setClock), new(atomic.Int32)
			node := recordedNode(t, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if requests.Add(1) == 1 {
					platform.wall.Store(new(platform.Wall().Add(time.Second + failsAt)))
					c.fail(w)
				}
			})
			chain := testpool.Must(node.Chain(t.Context()))
			due := chain.DueAt(c.done.Duty)
			platform.wall.Store(new(due.Add(-time.Second)))
			d := &Driver{cfg: Config{Beacon: node}, platform: platform, chain: chain, duties: tracker.New(1, chain)}

			err := d.submit(t.Context(), []duty.Signed{c.done})
			if isRepeated := requests.Load() > 1; !errors.Is(err, want) || isRepeated != (want == nil) {
				t.Errorf("%s, %v before the deadline: %d requests, and the error %v", name, -failsAt, requests.Load(), err)
			}
		}
	}
}

func TestALongRequestIsNotFinishedAfterTheDeadline(t *testing.T) {
	tier.RealTime(t)
	vote := duty.Signed{Duty: duty.Duty{Kind: duty.KindAttestation, Slot: 1}, Value: duty.Attestation{}}
	platform, read := new(setClock), make(chan error, 1)
	node := recordedNode(t, func(_ http.ResponseWriter, r *http.Request) {
		platform.wall.Store(new(platform.Wall().Add(time.Second)))
		_, err := io.Copy(io.Discard, r.Body)
		read <- err
	})
	chain := testpool.Must(node.Chain(t.Context()))
	platform.wall.Store(new(chain.DueAt(vote.Duty).Add(-time.Second)))
	d := &Driver{cfg: Config{Beacon: node}, platform: platform, chain: chain, duties: tracker.New(1, chain)}

	err := d.submit(t.Context(), slices.Repeat([]duty.Signed{vote}, 50_000)) // more than the kernel's buffers hold
	if !errors.Is(err, beacon.ErrTooLate) || <-read == nil {
		t.Errorf("the node got all of the request, or the error is another: %v", err)
	}
}
