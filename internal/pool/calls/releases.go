package calls

import (
	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Release returns the one that an operator has named in its greeting. It is empty unless that operator has answered.
func (c *Conns) Release(id cluster.OperatorID) string {
	if link := c.byOperator[id]; link != nil && link.conn != nil && link.err == nil {
		return buildinfo.Sanitise(link.welcome.Release)
	}
	return ""
}
