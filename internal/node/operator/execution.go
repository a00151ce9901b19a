package operator

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// ExecutionURLs returns the execution nodes. With none set, each beacon node's URL is tried, since some serve both APIs.
func (c Config) ExecutionURLs() URLs {
	if len(c.Execution) > 0 {
		return c.Execution
	}
	return c.Beacon
}

// ExecutionNodes returns a client of each execution node. The beacon nodes say the chain id of a network that is not built in.
func (c Config) ExecutionNodes(network duty.Network, consensus *beacon.Client, over sockets.Network) ([]*execution.Client, error) {
	var nodes []*execution.Client
	for _, url := range c.ExecutionURLs() {
		node, err := execution.New(url, execution.Config{Network: network, ChainID: consensus.ChainID, Sockets: over})
		if err != nil {
			return nil, fmt.Errorf("%w; fix execution in %s", err, ConfigFile)
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

func (o *operator) executionNodes(c Config) ([]*execution.Client, error) {
	return c.ExecutionNodes(o.record.Network, o.node, o.seams.Sockets)
}

// witnesses returns the beacon nodes. Until a person has confirmed our chain spec, they are held to the pool's.
func (o *operator) witnesses(ofPool duty.ChainSpec) []beacon.Witness {
	if o.pinned.waiting() {
		return o.node.On(o.record.Network, ofPool).Witnesses()
	}
	return o.node.Witnesses()
}
