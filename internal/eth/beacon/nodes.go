package beacon

import (
	"errors"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/wait"
)

var errNoNodes = errors.New("no beacon node is named")

// nodes returns the client's nodes, in the order of preference. There is always at least one.
// SetNodes may replace the list at any moment, so a caller takes the list once, and does not change it.
func (c *Client) nodes() []*node { return *c.nodeList.Load() }

// SetNodes replaces the client's nodes, before Follow starts or while it runs. The addresses are as for New.
// SetNodes sends nothing and does not wait. After an error, the nodes are as they were.
//
// A node whose URL and headers are the same as before stays the same node, with its id, health and event stream.
// A request that is under way to a removed node may finish.
func (c *Client) SetNodes(addresses ...string) error {
	if err := c.listNodes(addresses); err != nil {
		return err
	}
	c.chooseForks()
	wait.Signal(c.nodesChanged)
	return nil
}

func (c *Client) listNodes(addresses []string) error {
	if len(addresses) == 0 {
		return errNoNodes
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	removed := slices.Clone(c.nodes())
	var listed []*node
	for _, text := range addresses {
		at, err := parseAddress(text)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(removed, func(n *node) bool { return n.equal(at) })
		if i >= 0 {
			listed = append(listed, removed[i])
			removed = slices.Delete(removed, i, i+1)
			continue
		}
		listed = append(listed, newNode(c.nextNodeID, at, c))
		c.nextNodeID++
	}
	c.nodeList.Store(&listed)
	for _, n := range removed {
		n.http.CloseIdleConnections()
	}
	return nil
}

// HasNodes reports whether SetNodes would change nothing. It reads the files of headers again.
func (c *Client) HasNodes(addresses ...string) (bool, error) {
	if len(addresses) == 0 {
		return false, errNoNodes
	}
	var wanted []address
	for _, text := range addresses {
		at, err := parseAddress(text)
		if err != nil {
			return false, err
		}
		wanted = append(wanted, at)
	}
	return slices.EqualFunc(c.nodes(), wanted, (*node).equal), nil
}

// equal reports whether two addresses reach the same node in the same way.
func (a address) equal(b address) bool {
	return a.urlOf("") == b.urlOf("") && a.clockOff == b.clockOff && maps.EqualFunc(a.headers, b.headers, slices.Equal)
}
