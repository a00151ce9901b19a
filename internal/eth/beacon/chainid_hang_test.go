package beacon_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAFallbackGivesTheChainIDWhileTheFirstNodeHangs(t *testing.T) {
	tier.RealTime(t)
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer hung.Close()
	routes := http.NewServeMux()
	routes.HandleFunc("/eth/v1/config/deposit_contract", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"data":{"chain_id":"1337"}}`)
	})
	fallback := httptest.NewServer(routes)
	defer fallback.Close()
	client, err := beacon.New(hung.URL, fallback.URL)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if id, err := client.ChainID(ctx, duty.Network{}); id != 1337 || err != nil {
		t.Errorf("got %d, %v", id, err)
	}
}
