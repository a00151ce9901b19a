package beacon

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

const secret = "s3cr3t/t0k3n="

func headerFile(t *testing.T, text string, mode os.FileMode) string {
	path := filepath.Join(t.TempDir(), "node headers")
	if err := os.WriteFile(path, []byte(text), mode); err != nil {
		t.Fatal(err)
	}
	return path
}

// echoingNode refuses every request with that request's own words, as JSON may escape them. It passes on the first request.
func echoingNode(t *testing.T, status int) (url string, first <-chan *http.Request) {
	requests := make(chan *http.Request, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case requests <- r:
		default:
		}
		_, password, _ := r.BasicAuth()
		words := fmt.Sprint("refused ", r.Header["Authorization"], r.Header["X-Api-Key"], password, r.URL.Path)
		http.Error(w, strings.ReplaceAll(words, "/", `\/`), status)
	}))
	t.Cleanup(server.Close)
	return server.URL, requests
}

func TestHeadersGoToTheirOwnNodeOnly(t *testing.T) {
	tier.RealTime(t)
	hosted, atHosted := echoingNode(t, http.StatusUnauthorized)
	other, atOther := echoingNode(t, http.StatusUnauthorized)
	file := headerFile(t, "# from the provider\r\nAuthorization: Bearer "+secret+"\r\n\nhost: localhost\nAccept: text/html\n", 0o600)
	_, _ = ok(New(hosted+"#headers="+file, other)).Chain(t.Context())
	if r := <-atHosted; r.Header.Get("Authorization") != "Bearer "+secret || r.Host != "localhost" ||
		r.Header.Get("Accept") != contentJSON || r.RequestURI != "/eth/v1/beacon/genesis" {
		t.Errorf("the hosted node got %+v", r)
	}
	if r := <-atOther; r.Header.Get("Authorization") != "" {
		t.Errorf("the other node got %v", r.Header)
	}
}

func TestHeadersDoNotFollowARedirect(t *testing.T) {
	tier.RealTime(t)
	other, atOther := echoingNode(t, http.StatusOK)
	hosted := httptest.NewServer(http.RedirectHandler(other, http.StatusTemporaryRedirect))
	defer hosted.Close()
	_, err := ok(New(hosted.URL + "#headers=" + headerFile(t, "X-Api-Key: "+secret, 0o600))).Chain(t.Context())
	if err == nil || len(atOther) > 0 {
		t.Errorf("the redirect was followed: %v", err)
	}
}

func TestEchoedSecretsAreMasked(t *testing.T) {
	tier.RealTime(t)
	node, _ := echoingNode(t, http.StatusBadRequest)
	for _, address := range []string{
		node + "#headers=" + headerFile(t, "Authorization: Bearer "+secret, 0o600),
		node + "#headers=" + headerFile(t, "X-Api-Key: "+strings.Repeat("s3cr3t", 600), 0o600),
		node + "/" + secret,
		strings.Replace(node, "//", "//user:s3cr3t@", 1),
	} {
		_, err := ok(New(address)).Chain(t.Context())
		text := fmt.Sprint(err)
		if !strings.Contains(text, "refused") || strings.Contains(text, "s3cr3t") || strings.Contains(text, "t0k3n") || strings.Contains(text, "dXNlcjpzM2NyM3Q") {
			t.Errorf("got %s", text)
		}
	}
}

func TestBadHeaderFile(t *testing.T) {
	for fragment, want := range map[string]string{
		"Authorization=" + secret:                                         "#headers=",
		"headers=node.headers":                                            "absolute",
		"headers=/no/such/file":                                           "no such file",
		"headers=" + headerFile(t, "X-Api-Key: "+secret, 0o644):           "chmod",
		"headers=" + headerFile(t, "\n"+secret, 0o600):                    "line 2",
		"headers=" + headerFile(t, "Bearer "+secret+":x", 0o600):          "line 1",
		"headers=" + headerFile(t, "X-Api-Key: "+secret+"\x00", 0o600):    "line 1",
		"headers=" + headerFile(t, "# X-Api-Key: "+secret+"\n\n#", 0o600): "no header",
	} {
		if _, err := New("https://node#" + fragment); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), secret) {
			t.Errorf("%s: got %v, want %q", fragment, err, want)
		}
	}
}

func TestRefusalsAtTheDoorSayWhatToDo(t *testing.T) {
	for want, answer := range map[string]*refusal{
		"#headers=":                 {http.StatusUnauthorized, nil},
		"--rest-api-host-allowlist": {http.StatusForbidden, []byte("Host not authorized")},
	} {
		if !strings.Contains(answer.Error(), want) {
			t.Errorf("%v does not name %s", answer, want)
		}
	}
}

// With HTTP/2, every retry would share the connection that has fallen silent.
func TestSilentConnectionToAHostedNodeIsNotUsedAgain(t *testing.T) {
	tier.RealTime(t)
	ctx, giveUp := context.WithCancel(t.Context())
	callers := make(chan string, 2)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if callers <- r.RemoteAddr; len(callers) == 1 {
			giveUp()
			<-r.Context().Done()
		}
	}))
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	c, roots := ok(New(server.URL)), x509.NewCertPool()
	roots.AddCert(server.Certificate())
	transport := c.nodes()[0].http.Transport.(*http.Transport)
	transport.TLSClientConfig, transport.ForceAttemptHTTP2 = &tls.Config{RootCAs: roots}, true // else a TLS setting alone turns HTTP/2 off
	_, _ = c.Chain(ctx)
	_, err := c.Chain(t.Context())
	if len(callers) != 2 {
		t.Fatalf("the second request did not come: %v", err)
	}
	if first := <-callers; first == <-callers {
		t.Error("the second request came on the same connection")
	}
}
