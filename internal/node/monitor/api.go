package monitor

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/web"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/monitor/page"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// routes serves all that anyone who reaches the port may read. Nothing is worked out until it is asked for.
func routes(op Operator) *http.ServeMux {
	mux := http.NewServeMux()
	get := func(path string, handle http.HandlerFunc, parameters ...string) {
		mux.HandleFunc("GET "+path, web.Takes(handle, parameters...))
	}
	mux.Handle("GET /", page.Handler())
	get(statusPath, func(w http.ResponseWriter, _ *http.Request) { web.Reply(w, op.Observe().review().Status) })
	get(overviewPath, func(w http.ResponseWriter, _ *http.Request) { web.Reply(w, op.Observe().overview()) })
	get("/v1/reasons", func(w http.ResponseWriter, _ *http.Request) { web.Reply(w, tracker.Catalogue) })
	get(dutiesPath, func(w http.ResponseWriter, r *http.Request) {
		slot, validator := r.URL.Query().Get("slot"), r.URL.Query().Get("validator")
		inSlot, slotOK := matcher(slot)
		ofValidator, validatorOK := matcher(validator)
		if !slotOK || !validatorOK {
			http.Error(w, "slot and validator must be whole numbers, or left out", http.StatusBadRequest)
			return
		}
		web.Reply(w, op.Observe().Tracker.Duties(mostDuties, func(d duty.Duty, _ tracker.Outcome) bool {
			return inSlot(uint64(d.Slot)) && ofValidator(uint64(d.Validator))
		}))
	}, "slot", "validator")
	get(canStopPath, func(w http.ResponseWriter, r *http.Request) {
		absence, err := absenceIn(r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		upcoming, err := op.Upcoming(r.Context())
		if err == nil { // otherwise the caller has gone
			web.Reply(w, op.Observe().review().adviseOnStop(upcoming, absence))
		}
	}, "for")
	get("/metrics", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", web.MetricsType)
		op.Observe().writeMetrics(w)
	})
	get(healthPath, func(w http.ResponseWriter, _ *http.Request) {
		if op.Observe().lagsBy(30 * time.Second) {
			http.Error(w, "the engine has stopped keeping time; restart the operator", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	get("/readyz", func(w http.ResponseWriter, _ *http.Request) { answerReadiness(w, op.Observe().review().Status) })
	return mux
}

// matcher takes a number, or nothing for any.
func matcher(text string) (matches func(uint64) bool, ok bool) {
	wanted, err := strconv.ParseUint(text, 10, 64)
	return func(n uint64) bool { return text == "" || n == wanted }, text == "" || err == nil
}

func answerReadiness(w http.ResponseWriter, s Status) {
	lines := strings.Join(s.ConcernLines(), "\n")
	if !s.Ready {
		http.Error(w, lines, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, strings.TrimSpace("ok\n"+lines))
}
