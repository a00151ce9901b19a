package devnet

import (
	"io"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/packets"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// fabric is what carries the traffic between the operators of a run.
type fabric interface {
	// enter calls work where an operator lives, so that a process that work starts lives there too.
	enter(operator uint32, work func() error) error
	// socketsOf opens sockets where an operator lives, or with packets.Pool where the pool does.
	socketsOf(operator uint32) sockets.Network
	// move returns an operator's new host:port.
	move(operator uint32) (address string, err error)
	// start says when measured slot 0 begins.
	start(zero time.Time)
	report(io.Writer)
	close()
}

// openFabric returns the fabric that a plan needs on one machine, and each operator's first address on it.
// loopback has an address for each operator, and one more for each move.
func openFabric(plan *scenario.Plan, chainAddress string, loopback []string) (fabric, []string, error) {
	if !plan.InNamespaces() {
		return &plainFabric{spare: loopback[plan.Operators:]}, loopback[:plan.Operators], nil
	}
	network, err := packets.Open(plan)
	if err != nil {
		return nil, nil, err
	}
	if err := network.ShareLoopback(chainAddress); err != nil {
		network.Close()
		return nil, nil, err
	}
	var addresses []string
	for _, id := range plan.OperatorIDs() {
		addresses = append(addresses, withOperatorPort(network.Host(id).Address()))
	}
	return packetFabric{network}, addresses, nil
}

// plainFabric is the machine's own network. The operators' seams add the scenario's delays and faults to it.
type plainFabric struct {
	spare []string // an address for each move
	moves atomic.Int64
}

func (*plainFabric) enter(_ uint32, work func() error) error { return work() }
func (*plainFabric) socketsOf(uint32) sockets.Network        { return sockets.TCP }
func (f *plainFabric) move(uint32) (string, error)           { return f.spare[f.moves.Add(1)-1], nil }
func (*plainFabric) start(time.Time)                         {}
func (*plainFabric) report(io.Writer)                        {}
func (*plainFabric) close()                                  {}

// packetFabric gives each operator a network namespace, and puts the scenario's conditions on real packets.
type packetFabric struct{ network *packets.Network }

// operatorPort lies below the ports that are reserved on loopback, so the chain never has it.
const operatorPort = 9000

func withOperatorPort(address netip.Addr) string {
	return netip.AddrPortFrom(address, operatorPort).String()
}

func (f packetFabric) enter(id uint32, work func() error) error {
	return f.network.Host(id).Enter(work)
}
func (f packetFabric) socketsOf(id uint32) sockets.Network { return f.network.Host(id) }
func (f packetFabric) start(zero time.Time)                { f.network.Start(zero) }
func (f packetFabric) report(out io.Writer)                { say(out, "Packets: %v", f.network.Counts()) }
func (f packetFabric) close()                              { f.network.Close() }

func (f packetFabric) move(id uint32) (string, error) {
	address, err := f.network.Host(id).Move()
	return withOperatorPort(address), err
}
