package execution_test

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func askChainID(t *testing.T, url string) error {
	node, err := execution.New(url, execution.Config{ChainID: func(context.Context, duty.Network) (uint64, error) { return 7, nil }})
	if err != nil {
		return err
	}
	defer node.Close()
	_, err = node.ChainID(t.Context())
	return err
}

func withHeaders(t *testing.T, lines string) string {
	path := filepath.Join(t.TempDir(), "headers")
	if err := os.WriteFile(path, []byte(lines), 0o600); err != nil {
		t.Fatal(err)
	}
	return "#headers=" + path
}

func TestAHostedNodeIsAskedAsItsAddressSays(t *testing.T) {
	tier.RealTime(t)
	const answer = `{"jsonrpc": "2.0", "result": "0x7"}`
	asked := make(chan *http.Request, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r
		if r.URL.Path != "/cache" {
			fmt.Fprint(w, answer)
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		packed := gzip.NewWriter(w)
		fmt.Fprint(packed, answer)
		_ = packed.Close()
	}))
	defer server.Close()
	host := server.Listener.Addr().String()
	for end, want := range map[string]string{
		"/rpc/":       host + "/rpc/",
		"/rpc/?key=k": host + "/rpc/?key=k",
		"/cache":      host + "/cache",
		withHeaders(t, "Host: node.example\nX-Key: k\n"):     "node.example/k",
		withHeaders(t, "Host: node.example\r\nX-Key: k\r\n"): "node.example/k",
		withHeaders(t, "Host: node.example\rX-Key: k\r"):     "node.example/k",
	} {
		if err := askChainID(t, server.URL+end); err != nil {
			t.Errorf("%s: %v", end, err)
		}
		if len(asked) > 0 {
			if r := <-asked; r.Host+r.RequestURI+r.Header.Get("X-Key") != want {
				t.Errorf("%s: asked %s for %s with %v, want %s", end, r.Host, r.RequestURI, r.Header, want)
			}
		}
	}
}

func TestNoFailureOfEitherKindOfNodeShowsASecret(t *testing.T) {
	tier.RealTime(t)
	const secret, ok = "Qx7hunter2Zk9Lm4Vb8Tr3Wn6Yp1Sd5Fg", "HTTP/1.1 200 OK\r\n"
	headers := withHeaders(t, "Authorization: Bearer "+secret)
	for _, answer := range []string{
		"",
		"SECRET\r\n\r\n",
		"HTTP/1.1 SECRET\r\n\r\n",
		"HTTP/1.1 301 Moved\r\nLocation: https://node:$port/v3/SECRET\r\n\r\n",
		"HTTP/1.1 307 Moved\r\nLocation: /SECRET\r\n\r\nSECRET",
		"HTTP/1.1 401 No\r\n\r\nno such key: SECRET",
		"HTTP/1.1 502 No\r\n\r\n" + strings.Repeat(".", 180) + "SECRET",
		"HTTP/1.1 403 No\r\n\r\nthe key " + secret[:20] + "... has expired",
		ok + "SECRET\r\n\r\n",
		ok + "Content-Length: SECRET\r\n\r\n",
		ok + "Content-Encoding: SECRET\r\n\r\n",
		ok + "Transfer-Encoding: SECRET\r\n\r\n",
		ok + "Transfer-Encoding: chunked\r\n\r\n0\r\nSECRET\r\n\r\n",
		ok + "\r\nSECRET",
		ok + "\r\n" + `{"jsonrpc": "2.0", "error": {"code": 1, "message": "SECRET"}}`,
		ok + "\r\n" + `{"jsonrpc": "2.0", "result": "SECRET", "data": {"genesis_time": "SECRET"}}`,
		ok + "\r\n" + `{"jsonrpc": "2.0", "result": "0xSECRET", "data": {"genesis_validators_root": "0xSECRET"}}`,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
				fmt.Fprint(conn, strings.ReplaceAll(answer, "SECRET", secret))
				_ = conn.Close()
			}
		}))
		for _, form := range []string{"u:SECRET@HOST", "SECRET@HOST", "HOST/v3/SECRET/", "HOST?key=SECRET", "HOST?SECRET", "HOST" + headers} {
			url := "http://" + strings.NewReplacer("SECRET", secret, "HOST", server.Listener.Addr().String()).Replace(form)
			node, err := beacon.New(url)
			if err != nil {
				t.Fatal(err)
			}
			_, err = node.ChainID(t.Context(), duty.Network{})
			for _, err := range []error{err, askChainID(t, url)} {
				if err == nil || strings.Contains(err.Error(), "hunter2") {
					t.Errorf("%s, answered with %q: %v", form, answer, err)
				}
			}
		}
		server.Close()
	}
}
