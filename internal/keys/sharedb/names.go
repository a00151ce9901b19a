package sharedb

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A pool sees to it that no two of its operators have one name. Nobody does so between pools.

// borrowsName reports whether a later record of a peer has a new name, which is another operator's.
func (c *Contents) borrowsName(id cluster.OperatorID, later manifest.OperatorRecord) bool {
	if later.Name == c.Peers[id].Name {
		return false
	}
	for _, other := range c.Peers {
		if other.Name == later.Name {
			return true
		}
	}
	return later.Name == c.Record.Name
}

// Names is whom each name stands for. A name that several have stands for the zero key.
type Names map[string]manifest.Key

// Names returns our own name, and those of our peers.
func (c *Contents) Names() Names {
	names := Names{c.Record.Name: c.Record.Identity}
	for _, peer := range c.Peers {
		names.Add(peer.Name, peer.Identity)
	}
	return names
}

// Add notes one more operator, or one more name of an operator.
func (n Names) Add(name string, identity manifest.Key) {
	if first, taken := n[name]; taken && first != identity {
		identity = manifest.Key{}
	}
	n[name] = identity
}

// Of returns what to call an operator. If another has its name, the start of its identity follows, after a sign that no
// name has. An id would not do, since a record chooses its own.
func (n Names) Of(record manifest.OperatorRecord) string {
	if holder, taken := n[record.Name]; taken && holder != record.Identity {
		return fmt.Sprintf("%s@%x", record.Name, record.Identity[:8])
	}
	return record.Name
}
