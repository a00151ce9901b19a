package beacon

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAMalformedRedirectShowsNoSecret(t *testing.T) {
	tier.RealTime(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", "https://${host}"+r.URL.Path)
		w.WriteHeader(http.StatusMovedPermanently)
	}))
	defer proxy.Close()
	const secret = "a-secret-access-token"
	err := ok(New(proxy.URL + "/" + secret)).TakeNodesWord(t.Context())
	if err == nil || strings.Contains(err.Error(), secret) {
		t.Errorf("the error is %v", err)
	}
}

func TestAMalformedAnswerShowsNoSecret(t *testing.T) {
	tier.RealTime(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"data":{"genesis_time":%q}}`, r.URL.Path)
	}))
	defer proxy.Close()
	const secret = "a-secret-access-token"
	err := ok(New(proxy.URL + "/" + secret)).TakeNodesWord(t.Context())
	if err == nil || strings.Contains(err.Error(), secret) {
		t.Errorf("the error is %v", err)
	}
}
