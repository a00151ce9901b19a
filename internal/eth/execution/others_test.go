package execution

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/beacon"
)

func TestANodeUnderTwoURLsIsNoSecondNode(t *testing.T) {
	at := func(url string) *Client {
		endpoint, err := beacon.ParseEndpoint(url)
		if err != nil {
			t.Fatal(err)
		}
		return &Client{endpoint: endpoint}
	}
	for _, pair := range []struct {
		a, b   string
		others int
	}{
		{"http://node:8545", "http://node:8545/", 0},
		{"http://localhost:8545", "http://127.0.0.1:8545", 0},
		{"http://[::1]:8545", "http://127.0.0.1:8545", 0},
		{"https://rpc.example/one-key", "https://RPC.example.:443/another-key", 0},
		{"http://localhost:8545", "http://localhost:8546", 1},
		{"http://10.0.0.1:8545", "http://10.0.0.2:8545", 1},
	} {
		if others := at(pair.a).Others([]*Client{at(pair.b)}); len(others) != pair.others {
			t.Errorf("beside %s, %s counts as %d other nodes", pair.a, pair.b, len(others))
		}
	}
}
