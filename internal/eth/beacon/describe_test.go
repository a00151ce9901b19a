package beacon

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAHostIsNamedWithoutItsSecrets(t *testing.T) {
	for url, want := range map[string]string{
		"https://user:s3cr3t@s3cr3t.ethereum-mainnet.QuikNode.pro./s3cr3t": "quiknode.pro",
		"https://s3cr3t.example.co.uk:5052":                                "example.co.uk",
		"https://s3cr3t.ngrok.io":                                          "ngrok.io",
		"http://203.0.113.7:5052":                                          "net-203.0",
		"http://[::ffff:203.0.113.7]:5052":                                 "net-203.0",
		"http://[2001:db8:1::7]:5052":                                      "net-2001-0db8",
		"http://s3cr3t.onion":                                              "",
		"http://localhost:5052":                                            "",
		"http://beacon.eth.svc.cluster.local":                              "",
		"http://10.0.0.7":                                                  "",
		"http://100.100.0.7":                                               "",
		"http://[fe80::7%25eth0]":                                          "",
	} {
		if got := hostOf(ok(parseAddress(url)).name); got != want {
			t.Errorf("%s: got %q, want %q", url, got, want)
		}
	}
}

func TestANodeIsAskedForItsClientOnceAndOnlyAKnownNameIsPassedOn(t *testing.T) {
	tier.RealTime(t)
	for version, want := range map[string]string{
		"Lighthouse/v7.1.0-cfb1f73/x86_64-linux": "lighthouse",
		"Prysm/v7.1.6 (linux amd64)":             "prysm",
		"proxy for key s3cr3t":                   "",
	} {
		var asked atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			asked.Add(1)
			_, _ = fmt.Fprintf(w, `{"data": {"version": %q}}`, version)
		}))
		client := ok(New(server.URL))
		client.Describe(t.Context())
		if got := client.Describe(t.Context())[0]; got != (Description{Client: want}) || asked.Load() != 1 {
			t.Errorf("%s: got %+v, after %d requests", version, got, asked.Load())
		}
		server.Close()
	}
}
