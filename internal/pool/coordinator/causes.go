package coordinator

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

// The keys of the causes that operators report. No label has a space in its key.
const (
	clientCause = "beacon client"
	hostCause   = "hosted node"
)

// SharedCauses says where more than f members of a committee can fail together.
type SharedCauses struct {
	Causes []placement.SharedCause `json:"causes"` // the worst first
	// Unknown are the members that have named no beacon client. They may share more than Causes shows.
	Unknown []cluster.OperatorID `json:"unknown"`
}

// SharedCauses asks the members about their beacon nodes. It returns each label, beacon client and hosted node that more
// than f members of a committee share. All of it is the operators' own word, but for the labels that the pool has
// corrected. It works on a pool that is only read, after ReadLog or any command that asks the members.
func (p *Pool) SharedCauses(ctx context.Context) (SharedCauses, error) {
	operators := p.candidates()
	seated := filter(operators, func(o placement.Operator) bool { return o.Seats > 0 })
	reported := map[cluster.OperatorID]*[]keyapi.BeaconNode{}
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	askAll(conns, keyapi.ListNodes, seated, func(o placement.Operator, ask asker[keyapi.None, []keyapi.BeaconNode]) {
		heard := new([]keyapi.BeaconNode)
		reported[o.ID] = heard
		ask(o.ID, keyapi.None{}, func(nodes []keyapi.BeaconNode, _ error) { *heard = nodes })
	})

	var shared SharedCauses
	causes := placement.Causes(operators)
	for _, o := range seated {
		nodes := *reported[o.ID]
		nodes = nodes[:min(len(nodes), keyapi.MostNodes)]
		for _, node := range nodes {
			causes[o.ID] = appendCause(causes[o.ID], clientCause, node.Client)
			causes[o.ID] = appendCause(causes[o.ID], hostCause, node.Host)
		}
		if !slices.ContainsFunc(nodes, func(node keyapi.BeaconNode) bool { return isPlain(node.Client) }) {
			shared.Unknown = append(shared.Unknown, o.ID)
		}
	}
	shared.Causes = placement.SharedCauses(causes, p.committees())
	return shared, ctx.Err()
}

func appendCause(causes []string, key, value string) []string {
	if !isPlain(value) {
		return causes
	}
	return append(causes, key+"="+value)
}

// isPlain reports whether an operator's word is fit for a terminal or a page.
func isPlain(value string) bool { return manifest.CheckLabel("any", value) == nil }
