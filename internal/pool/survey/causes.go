package survey

import (
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The keys of the causes that operators report. No label has a space in its key.
const (
	clientCause          = placement.ClientKey
	hostCause            = "hosted node"
	executionClientCause = "execution client"
	executionHostCause   = "hosted execution node"
)

// SharedCauses asks the members about their nodes. It returns each label, client and hosted node that more than f members
// of a committee share. All of it is the operators' own word, but for the labels that the pool has corrected.
func SharedCauses(conns *calls.Conns, operators []placement.Operator, committees [][]cluster.OperatorID) report.SharedCauses {
	var seated []cluster.OperatorID
	for _, o := range operators {
		if o.Seats > 0 {
			seated = append(seated, o.ID)
		}
	}
	reported := calls.AskEach(conns, keyapi.ListNodes, seated, keyapi.None{})
	var shared report.SharedCauses
	causes := placement.Causes(operators)
	for _, id := range seated {
		namesClient := false
		for _, node := range reported[id][:min(len(reported[id]), keyapi.MostNodes)] {
			client, host := clientCause, hostCause
			if node.Execution {
				client, host = executionClientCause, executionHostCause
			}
			causes[id] = appendCause(appendCause(causes[id], client, node.Client), host, node.Host)
			namesClient = namesClient || !node.Execution && isPlain(node.Client)
		}
		if !namesClient {
			shared.Unknown = append(shared.Unknown, id)
		}
	}
	shared.Causes = placement.SharedCauses(causes, committees)
	return shared
}

// Clients asks some operators about their beacon nodes. It returns the client of each that names just one, and so would
// stop with it. A node that has not said is no proof of another client.
func Clients(conns *calls.Conns, operators []cluster.OperatorID) map[cluster.OperatorID]string {
	clients := map[cluster.OperatorID]string{}
	for id, nodes := range calls.AskEach(conns, keyapi.ListNodes, operators, keyapi.None{}) {
		if client := onlyClient(nodes); client != "" {
			clients[id] = client
		}
	}
	return clients
}

func onlyClient(nodes []keyapi.BeaconNode) (client string) {
	for _, node := range nodes[:min(len(nodes), keyapi.MostNodes)] {
		switch {
		case node.Execution || !isPlain(node.Client):
		case client != "" && client != strings.ToLower(node.Client):
			return ""
		default:
			client = strings.ToLower(node.Client)
		}
	}
	return client
}

func appendCause(causes []string, key, value string) []string {
	if !isPlain(value) {
		return causes
	}
	return append(causes, key+"="+value)
}

// isPlain reports whether an operator's word is fit for a terminal or a page.
func isPlain(value string) bool { return manifest.CheckLabel("any", value) == nil }
