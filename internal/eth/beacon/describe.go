package beacon

import (
	"context"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
)

// Description is what a stranger may know of a node. It is enough to tell which operators would fail together, and too
// little to use the node or to find it.
type Description struct {
	Client string // such as "prysm"; empty if the node has not said
	Host   string // such as "infura.io" or "net-203.0"; empty for a node on a private network
}

const (
	// softwareLife is how long we keep a node's word on its client, so that strangers cannot make us ask again and again.
	softwareLife    = time.Minute
	softwareTimeout = 2 * time.Second
)

// clients are the only names that we pass on. The rest of a node's answer could hold anything, a secret too.
var clients = []string{"prysm", "lighthouse", "teku", "nimbus", "lodestar", "grandine", "caplin", "splitkey-devnet"}

// software is a node's last word on its client.
type software struct {
	client     string
	validUntil time.Duration
}

// Describe returns a description of each node.
func (c *Client) Describe(ctx context.Context) []Description {
	nodes := c.nodes()
	descriptions := make([]Description, len(nodes))
	fanout.Over(len(nodes), len(nodes), func(i int) {
		descriptions[i] = Description{Client: nodes[i].client(ctx), Host: hostOf(nodes[i].name)}
	})
	return descriptions
}

// client returns the last name that the node gave, if it gives none now.
func (n *node) client(ctx context.Context) string {
	n.mu.Lock()
	known := n.software
	isFresh := n.monotonic() < known.validUntil
	if !isFresh {
		n.software.validUntil = n.monotonic() + softwareLife
	}
	n.mu.Unlock()
	if isFresh {
		return known.client
	}

	// A cancellation, unlike a deadline, does not count against the node's health.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(softwareTimeout, cancel).Stop()
	answer, err := callForData[struct{ Version string }](ctx, n, request{path: "/eth/v1/node/version"})
	if err != nil {
		return known.client
	}
	client := clientOf(answer.Version)
	n.mu.Lock()
	defer n.mu.Unlock()
	if known.client != "" && client != known.client {
		n.hadExecution, n.noExecution = false, false // that was another client's word
	}
	n.software.client = client
	return client
}

// identify asks a node for its client, which may have changed since we were last in contact.
// Whether we believe its el_offline depends on that.
func (n *node) identify(ctx context.Context) {
	n.mu.Lock()
	n.software.validUntil = 0
	n.mu.Unlock()
	n.client(ctx)
}

// release names one build of a consensus or an execution client.
type release struct{ Name, Version, Commit string }

// runSameSoftware reports whether two nodes name the same builds of both their clients. A node that does not say runs others.
func runSameSoftware(ctx context.Context, a, b *node) bool {
	type stack struct {
		Consensus release `json:"beacon_node"`
		Execution release `json:"execution_client"`
	}
	// The vote waits meanwhile. A cancellation, unlike a deadline, does not count against the node's health.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(softwareTimeout/4, cancel).Stop()
	nodes, stacks := [2]*node{a, b}, [2]stack{}
	fanout.Over(len(nodes), len(nodes), func(i int) {
		if said, err := callForData[stack](ctx, nodes[i], request{path: "/eth/v2/node/version"}); err == nil {
			stacks[i] = said
		}
	})
	return stacks[0] == stacks[1] && stacks[0].Consensus.isNamed() && stacks[0].Execution.isNamed()
}

// isNamed is false for a placeholder too, which has no commit or one of zeros.
func (r release) isNamed() bool {
	return r.Name != "" && r.Version != "" && strings.Trim(r.Commit, "0x") != ""
}

func clientOf(version string) string {
	for _, client := range clients {
		if strings.HasPrefix(strings.ToLower(version), client) {
			return client
		}
	}
	return ""
}

var (
	// privateDomains end names that mean nothing outside one network, or whose whole text is an address to keep secret.
	privateDomains = []string{
		"local", "localhost", "localdomain", "internal", "lan", "home", "arpa", "svc", "dappnode", "onion",
	}
	// countryPrefixes come before a country's two letters, as in example.co.uk.
	countryPrefixes = []string{"ac", "co", "com", "net", "or", "org"}
	// carrierNetwork is private too: carriers and VPNs use it.
	carrierNetwork = netip.MustParsePrefix("100.64.0.0/10")
)

// hostOf returns who hosts a node at a host and port. Some services put the customer's secret into the host's name, so
// it returns only the name's last two parts. Of an IP address it returns the first two numbers.
func hostOf(hostAndPort string) string {
	host := (&url.URL{Host: hostAndPort}).Hostname()
	if ip, err := netip.ParseAddr(host); err == nil {
		return networkOf(ip.Unmap())
	}
	parts := strings.Split(strings.ToLower(strings.TrimSuffix(host, ".")), ".")
	last := len(parts) - 1
	if last == 0 || slices.Contains(privateDomains, parts[last]) {
		return ""
	}
	if last >= 2 && len(parts[last]) == 2 && slices.Contains(countryPrefixes, parts[last-1]) {
		return strings.Join(parts[last-2:], ".")
	}
	return strings.Join(parts[last-1:], ".")
}

func networkOf(ip netip.Addr) string {
	b := ip.AsSlice()
	switch {
	case !ip.IsGlobalUnicast() || ip.IsPrivate() || carrierNetwork.Contains(ip):
		return ""
	case ip.Is4():
		return fmt.Sprintf("net-%d.%d", b[0], b[1])
	}
	return fmt.Sprintf("net-%x-%x", b[:2], b[2:4])
}
