package virtual_test

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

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
