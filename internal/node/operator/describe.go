package operator

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// describeNodes says as much of our beacon and execution nodes as a pool needs to see who would fail together.
func (o *operator) describeNodes() []keyapi.BeaconNode {
	var consensus []keyapi.BeaconNode
	for _, description := range o.node.Describe(o.platform.ctx) {
		consensus = append(consensus, keyapi.BeaconNode{Client: description.Client, Host: description.Host})
	}
	clients := o.logs.Nodes()
	execution := make([]keyapi.BeaconNode, min(len(clients), keyapi.MostNodes/2))
	fanout.Over(len(execution), len(execution), func(i int) {
		description := clients[i].Describe(o.platform.ctx)
		execution[i] = keyapi.BeaconNode{Client: description.Client, Host: description.Host, Execution: true}
	})
	return slices.Concat(consensus[:min(len(consensus), keyapi.MostNodes-len(execution))], execution)
}
