package tekuproxy

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAnswers(t *testing.T) {
	tier.RealTime(t)
	const event = "event: head\ndata: {}\n\n"
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/eth/v1/events":
			_, _ = io.WriteString(w, ":\n\n"+event+":\n\n:\n\n"+event)
		case "/eth/v1/node/syncing":
			fmt.Fprintf(w, `{"data":{"is_syncing":%t,"sync_distance":"3"}}`, r.URL.Query().Has("behind"))
		default:
			_, _ = io.WriteString(w, "served")
		}
	}))
	defer node.Close()
	for _, test := range []struct {
		options     Options
		target      string
		credentials string
		status      int
		want        string
	}{
		{Options{}, "localhost/eth/v1/node/syncing", "", 200, `"sync_distance":"0"`},
		{Options{}, "localhost/eth/v1/node/syncing?behind", "", 200, `"sync_distance":"3"`},
		{Options{}, "localhost/eth/v1/events", "", 200, ": ready\n\n" + event + event},
		{Options{}, "localhost/eth/v1/validator/liveness/1", "", 400, "liveness tracking is not enabled"},
		{Options{Liveness: true}, "localhost/eth/v1/validator/liveness/1", "", 200, "served"},
		{Options{}, "localhost/eth/v1/validator/attestation_data?slot=7", "", 200, "served"},
		{Options{}, "localhost/eth/v1/validator/attestation_data?slot=8", "", 400, "has not begun"},
		{Options{}, "teku:5051/eth/v1/config/spec", "", 403, "Host not authorized"},
		{Options{Token: "right"}, "localhost/eth/v1/config/spec", "Bearer wrong", 401, "Bearer wrong"},
		{Options{Token: "right"}, "localhost/eth/v1/config/spec", "Bearer right", 200, "served"},
	} {
		test.options.Node, _ = url.Parse(node.URL)
		test.options.Slot = func() duty.Slot { return 7 }
		request, answer := httptest.NewRequest(http.MethodGet, "http://"+test.target, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", test.credentials)
		New(test.options).ServeHTTP(answer, request)
		if answer.Code != test.status || !strings.Contains(answer.Body.String(), test.want) {
			t.Errorf("%s: status %d: %q", test.target, answer.Code, answer.Body)
		}
	}
}
