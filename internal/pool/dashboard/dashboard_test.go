package dashboard

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

var paths = []string{"/", "/main.js", "/base.css", "/metrics", "/v1/pool", "/v1/validators", "/v1/operators", "/v1/history", "/v1/accounts"}

func serving(report *watch.Report, token string) http.Handler {
	return Handler(Config{Report: func() *watch.Report { return report }, History: new(watch.History).Last, Token: token})
}

func fresh() *watch.Report { return &watch.Report{Overview: watch.Overview{Time: time.Now()}} }

func get(t *testing.T, service http.Handler, url, authorization string) int {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	request.Header.Set("Authorization", authorization)
	answer := httptest.NewRecorder()
	service.ServeHTTP(answer, request)
	return answer.Code
}

func TestWhoIsAnswered(t *testing.T) {
	tier.RealTime(t)
	for _, c := range []struct {
		token, host, authorization string
		want                       int
	}{
		{"", "127.0.0.1:9190", "", http.StatusOK},
		{"", "localhost:9190", "", http.StatusOK},
		{"", "rebound.example:9190", "", http.StatusForbidden},
		{"secret", "127.0.0.1:9190", "", http.StatusUnauthorized},
		{"secret", "pool.example", "Bearer secre", http.StatusUnauthorized},
		{"secret", "pool.example", "Basic c2VjcmV0Og==", http.StatusUnauthorized}, // secret:
		{"secret", "pool.example", "Bearer secret", http.StatusOK},
		{"secret", "pool.example", "Basic bWU6c2VjcmV0", http.StatusOK}, // me:secret
	} {
		for _, path := range paths {
			if got := get(t, serving(fresh(), c.token), "http://"+c.host+path, c.authorization); got != c.want {
				t.Errorf("%+v: %s gives %d", c, path, got)
			}
		}
	}
}

func TestNoReportAndAnOldReportAreNotShown(t *testing.T) {
	tier.RealTime(t)
	old := fresh()
	old.Time = old.Time.Add(-2 * longestSilence)
	for _, report := range []*watch.Report{nil, old} {
		for _, path := range paths[3:] {
			if got := get(t, serving(report, ""), "http://localhost"+path, ""); got != http.StatusServiceUnavailable {
				t.Errorf("%s gives %d", path, got)
			}
		}
	}
}

func TestAMistypedFilterIsRefused(t *testing.T) {
	tier.RealTime(t)
	for _, query := range []string{"signing=stoped", "status=x", "cause=x", "operator=alice", "limit=1001", "offset=-1"} {
		if got := get(t, serving(fresh(), ""), "http://localhost/v1/validators?"+query, ""); got != http.StatusBadRequest {
			t.Errorf("%s gives %d", query, got)
		}
	}
}
