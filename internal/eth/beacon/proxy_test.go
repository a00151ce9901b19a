package beacon

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// nginxBuffer is how much of an event stream a default nginx gathers before it passes anything on.
const nginxBuffer = 4096

// expectPromptHeads checks that the listener has each slot's head soon after the node has.
func (r *rig) expectPromptHeads(first, last int) {
	r.t.Helper()
	for slot := first; slot <= last; slot++ {
		r.expect(float64(slot)+0.13, r.chain.EpochOf(duty.Slot(slot)))
		r.locked(func() {
			if r.root != blockRoot(uint64(slot)) {
				r.t.Errorf("in slot %d the head's root is %v", slot, r.root)
			}
		})
	}
}

func TestBlocksAreSeenPromptlyThoughAProxyHoldsEventsBack(t *testing.T) {
	for name, buffer := range map[string]int{"nginx": nginxBuffer, "each event pushes out the last": 400} {
		t.Run(name, func(t *testing.T) {
			several(t, 1, func(r *rig) {
				r.buffer, r.lateHeaders = buffer, true
				r.follow()
				r.at(4, func() { r.headFalls = 0 })
				r.expectPromptHeads(4, 80)
				health := r.client.Health()[0]
				r.locked(func() {
					told := strings.Count(r.notices, "proxy_buffering off")
					if health.Events != EventsLate || health.Problem != "" || told != 1 {
						t.Errorf("the health is %+v, and the notices are:\n%s", health, r.notices)
					}
					wasteful := r.calls["attestation_data"] > 0 || r.calls["syncing"] > 80*10
					if r.headFalls > 0 || r.troubles > 1 || wasteful {
						t.Errorf("%d falls of the head, %d troubles, and requests %v", r.headFalls, r.troubles, r.calls)
					}
				})
			})
		})
	}
}

func TestPollingEndsOnceTheProxyIsMended(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.buffer = nginxBuffer
		r.follow()
		r.at(6.5, func() { r.buffer = 0 }) // as with nginx, a stream that is open keeps the old setting
		r.expectPromptHeads(7, 45)
		r.locked(func() { clear(r.calls) })
		r.expectPromptHeads(46, 50)
		if health := r.client.Health()[0]; health.Events != EventsPrompt || r.calls["syncing"]+r.calls["head"] > 0 {
			t.Errorf("the health is %+v, and the requests are %v", health, r.calls)
		}
	})
}

func TestPollingFindsAReorg(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.buffer = 100 * nginxBuffer
		r.follow()
		r.at(9.9, func() { r.requests = nil })
		r.at(12.05, func() {
			if len(r.requests) > 0 {
				t.Errorf("on a calm chain, duties were fetched again at %v", r.requests)
			}
			r.branch, r.empty = 3, map[uint64]bool{11: true} // the block of slot 12 builds on that of slot 10
		})
		r.expect(12.13, 1)
	})
}

func TestProbeTellsPromptEventsFromLateOnes(t *testing.T) {
	for want, set := range map[Events]func(*fakeNode){
		EventsPrompt:  func(n *fakeNode) { n.lateHeaders = true },
		EventsLate:    func(n *fakeNode) { n.lateHeaders, n.buffer = true, nginxBuffer },
		EventsUnknown: func(n *fakeNode) { n.empty = map[uint64]bool{1: true, 2: true, 3: true} },
	} {
		several(t, 1, func(r *rig) {
			set(r.fakeNode)
			chain := ok(r.client.Chain(r.t.Context()))
			time.Sleep(testSlot / 2)
			if got, err := r.client.ProbeEvents(r.t.Context(), chain); got != want || err != nil {
				t.Errorf("want %q, got %q: %v", want, got, err)
			}
		})
	}
}

// sharedCache answers with a body that another client of the cache had asked for in some encoding.
type sharedCache struct {
	status   int
	encoding string
	body     []byte
}

func (c sharedCache) RoundTrip(*http.Request) (*http.Response, error) {
	header := http.Header{"Content-Encoding": {c.encoding}}
	return &http.Response{StatusCode: c.status, Header: header, Body: io.NopCloser(bytes.NewReader(c.body))}, nil
}

func zipped(text string) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	ok(io.WriteString(w, text))
	_ = w.Close()
	return out.Bytes()
}

func TestCompressedAnswers(t *testing.T) {
	answer := zipped(`{"data":"well"}`)
	for _, test := range []struct {
		cache sharedCache
		want  string
	}{
		{sharedCache{200, "gzip", answer}, "well"},
		{sharedCache{200, "X-GZIP", answer}, "well"},
		{sharedCache{200, "identity", []byte(`{"data":"well"}`)}, "well"},
		{sharedCache{200, "gzip", answer[:len(answer)-4]}, "unexpected EOF"},
		{sharedCache{200, "gzip", []byte(`{"data":"well"}`)}, "gzip: invalid header"},
		{sharedCache{200, "gzip", zipped(strings.Repeat(" ", 8*maxAnswer))}, "longer than 1048576 bytes"},
		{sharedCache{200, "gzip", bytes.Repeat(zipped(""), maxAnswer/8)}, "longer than 1048576 bytes"},
		{sharedCache{200, "br", answer}, `encoded as "br"`},
		{sharedCache{401, "gzip", zipped("hunter2 has expired")}, `"******* has expired"`},
	} {
		n := ok(New("http://me:hunter2@node")).nodes()[0]
		n.http.Transport = test.cache
		got, err := callForData[string](t.Context(), n, request{path: "/"})
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, test.want) {
			t.Errorf("want %s, got %s", test.want, got)
		}
	}
}
