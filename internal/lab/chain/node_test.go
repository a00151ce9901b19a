package chain

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestDialects(t *testing.T) {
	w := worldOf(`dialects: [distance, zero], events: [
		{at: 1, who: {ids: [3, 4]}, do: late_block, lag_ms: 2000}, {at: 1, who: {ids: [5, 6]}, do: syncing}]`)
	// Slot 4 has begun, and its block has not come.
	for operator, want := range map[uint32]duty.Slot{1: 0, 2: 1, 3: 0, 4: 3, 5: 3, 6: 4} {
		if got := w.View(operator, ms(4050)).SyncDistance(); got != want {
			t.Errorf("operator %d's node gives a sync distance of %d, want %d", operator, got, want)
		}
	}
}

func TestNodesSpeakTheirDialectAndDateEveryResponse(t *testing.T) {
	tier.RealTime(t)
	b := newTestbed(t, longSlots+", block_ms: [25000, 25000], dialects: [distance, zero]").startNow(t)
	get := func(operator uint32, path string) *http.Response {
		before := time.Now().Truncate(time.Second)
		response := ok(http.Get(b.BeaconURL(operator) + path))
		if date, err := http.ParseTime(response.Header.Get("Date")); err != nil || date.Before(before) || date.After(time.Now()) {
			t.Errorf("%s is dated %v: %v", path, date, err)
		}
		return response
	}
	for _, path := range []string{"/eth/v1/node/health", "/eth/v1/events?topics=head", "/eth/v1/validator/attestation_data", "/nowhere"} {
		_ = get(1, path).Body.Close()
	}
	for operator, want := range map[uint32]string{1: "0", 2: "1"} {
		var status struct{ Data map[string]any }
		body := get(operator, "/eth/v1/node/syncing").Body
		if err := errors.Join(json.NewDecoder(body).Decode(&status), body.Close()); err != nil || status.Data["sync_distance"] != want {
			t.Errorf("operator %d's node says %v: %v", operator, status.Data, err)
		}
	}
}
