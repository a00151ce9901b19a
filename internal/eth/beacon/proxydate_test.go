package beacon

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The headers are in the order in which nginx writes them, by default and with `proxy_pass_header Date`.
func TestADateThatIsNotTheNodesIsNoticed(t *testing.T) {
	tier.RealTime(t)
	const date = "Date: Tue, 05 Jan 2027 01:00:00 GMT"
	for name, test := range map[string]struct {
		headers          []string
		mark             string
		replaced, cached bool
	}{
		"no proxy":           {headers: []string{date, "Connection: close"}},
		"a default nginx":    {headers: []string{"Server: nginx/1.22.1", date, "Connection: close"}, replaced: true},
		"nginx passes it on": {headers: []string{"Server: nginx/1.22.1", "Connection: close", date}},
		"its clock is off":   {headers: []string{"Server: nginx", date, "Connection: close"}, mark: ClockOffMark},
		"a cache":            {headers: []string{date, "Age: 0", "Connection: close"}, cached: true},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			conn, _, err := http.NewResponseController(w).Hijack()
			if err != nil {
				t.Error(err)
				return
			}
			_, _ = fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\n%s\r\n\r\n{\"data\":{}}", strings.Join(test.headers, "\r\n"))
			_ = conn.Close()
		}))
		client := ok(New(server.URL + test.mark))
		n := client.nodes()[0]
		if err := n.checkSync(t.Context()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		server.Close()
		if got := client.Health()[0]; got.DateReplaced != test.replaced || got.DateCached != test.cached {
			t.Errorf("%s: got %+v", name, got)
		}
		if reading := n.snapshot().clock; reading.Date.IsZero() != test.cached {
			t.Errorf("%s: the reading is %+v", name, reading)
		}
	}
}
