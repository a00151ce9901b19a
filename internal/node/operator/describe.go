package operator

import "github.com/splitkey/splitkey/internal/keys/keyapi"

// describeNodes says as much of our beacon nodes as a pool needs to see who would fail together.
func (o *operator) describeNodes() (nodes []keyapi.BeaconNode) {
	for _, description := range o.node.Describe(o.platform.ctx) {
		nodes = append(nodes, keyapi.BeaconNode{Client: description.Client, Host: description.Host})
	}
	return nodes[:min(len(nodes), keyapi.MostNodes)]
}
