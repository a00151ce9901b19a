package virtual

import (
	"net/netip"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// SetNAT decides whether calls to the operator's port go unanswered. Connections that are open stay so.
func (o *Operator) SetNAT(behind bool) {
	o.behindNAT = behind
	o.network.wires.Shut(o.machine, behind)
}

// firstNewMachine is the number of the machine to which an operator first moves.
const firstNewMachine = 100

// Move gives an operator that is down another machine, and signs that address as `splitkey record` does. Nobody else
// is told, and calls to the former address go unanswered. Move returns the new address.
func (o *Operator) Move() string {
	n := o.network
	n.T.Helper()
	n.wires.Shut(o.machine, true)
	o.machine = machineOf(o.ID, firstNewMachine+o.moves)
	o.moves++
	o.SetNAT(o.behindNAT)

	address := netip.AddrPortFrom(o.machine, uint16(basePort+o.ID)).String()
	contents := o.Shares()
	record := operator.WithLatestAddresses(o.Dir, operator.LatestRecord(o.Dir, contents))
	record = record.MovedTo([]string{address}, time.Now())
	record.Sequence++
	record, err := record.Sign(contents.Identity)
	n.must(err)
	n.must(manifest.Save(filepath.Join(o.Dir, operator.RecordFile), record))
	return address
}
