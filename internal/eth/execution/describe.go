package execution

import (
	"context"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/eth/beacon"
)

const (
	// softwareLife is how long we keep a node's word on its client, so that strangers cannot make us ask again and again.
	softwareLife    = time.Minute
	softwareTimeout = 2 * time.Second
)

// clients are the only names that we pass on. The rest of a node's answer could hold anything, a secret too.
var clients = []string{"geth", "nethermind", "besu", "erigon", "reth", "ethrex", "nimbus", "splitkey-devnet"}

// Describe returns what a stranger may know of the node. It has the last client that the node named, if it names none now.
func (c *Client) Describe(ctx context.Context) beacon.Description {
	c.mu.Lock()
	isFresh := time.Since(c.softwareAskedAt) < softwareLife
	if !isFresh {
		c.softwareAskedAt = time.Now()
	}
	c.mu.Unlock()

	var version string
	if !isFresh {
		ctx, cancel := context.WithTimeout(ctx, softwareTimeout)
		defer cancel()
		_ = c.post(ctx, &version, "web3_clientVersion") // a node need not serve it
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, client := range clients {
		if strings.HasPrefix(strings.ToLower(version), client) {
			c.software = client
		}
	}
	return beacon.Description{Client: c.software, Host: c.endpoint.Host}
}
