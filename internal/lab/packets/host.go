package packets

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/faults"
)

// Host is one machine of the network. As a sockets.Network, a Host listens and dials inside its namespace.
type Host struct {
	network   *Network
	id        uint32
	timetable *faults.Timetable
	namespace *os.File
	device    *os.File
	nat       *nat       // nil for a host that anybody can reach
	address   netip.Addr // public; guarded by network.mu
	inbox     inbox
}

func (n *Network) addHost(timetable *faults.Timetable, behindNAT bool) (err error) {
	h := &Host{network: n, id: timetable.Operator, timetable: timetable}
	h.inbox.changed = make(chan struct{}, 1)
	h.namespace, h.device, err = newNamespace()
	if err != nil {
		return err
	}
	n.hosts = append(n.hosts, h)
	if behindNAT {
		h.nat = new(nat)
		if err := h.Enter(func() error { return setAddress(addressBehindNAT) }); err != nil {
			return err
		}
	}
	_, err = h.Move()
	return err
}

func (h *Host) close() {
	_ = h.device.Close()
	_ = h.namespace.Close()
}

// Address returns the host's public address. Behind NAT, that is the address of the router.
func (h *Host) Address() netip.Addr {
	h.network.mu.RLock()
	defer h.network.mu.RUnlock()
	return h.address
}

// Move gives the host a new public address. Packets to the old one vanish, and nobody is told.
func (h *Host) Move() (netip.Addr, error) {
	address, err := h.network.assignAddress(h)
	if err != nil {
		return address, err
	}
	if h.nat != nil {
		h.nat.moveTo(address)
		return address, nil
	}
	return address, h.Enter(func() error { return setAddress(address) })
}

// Enter calls work inside the host's namespace. The sockets that work opens, and the processes that work starts,
// stay inside. A goroutine that work starts is outside.
func (h *Host) Enter(work func() error) error { return enter(h.namespace, work) }

// Listen listens for TCP inside the host.
func (h *Host) Listen(address string) (listener net.Listener, err error) {
	err = h.Enter(func() (err error) {
		listener, err = sockets.TCP.Listen(address)
		return err
	})
	return listener, err
}

// Dial opens a TCP connection from inside the host.
func (h *Host) Dial(ctx context.Context, address string) (conn net.Conn, err error) {
	// For a name, the standard library would open sockets on other goroutines, and so outside the namespace.
	if _, err := netip.ParseAddrPort(address); err != nil {
		return nil, fmt.Errorf("a host of the lab dials only IP addresses: %w", err)
	}
	err = h.Enter(func() (err error) {
		conn, err = sockets.TCP.Dial(ctx, address)
		return err
	})
	return conn, err
}

// ShareLoopback lets every host reach a TCP server on the machine's own loopback, at the same address.
// No condition of the scenario touches that path, so it is the way to the beacon nodes.
func (n *Network) ShareLoopback(address string) error {
	for _, h := range n.hosts {
		listener, err := h.Listen(address)
		if err != nil {
			return err
		}
		n.workers.Go(func() {
			<-n.closed
			_ = listener.Close()
		})
		n.workers.Go(func() {
			for {
				inside, err := listener.Accept()
				if err != nil {
					return
				}
				go connect(inside, address)
			}
		})
	}
	return nil
}

// connect joins a connection to a new one to address, until either end hangs up.
func connect(inside net.Conn, address string) {
	outside, err := sockets.TCP.Dial(context.Background(), address)
	if err != nil {
		_ = inside.Close()
		return
	}
	hangUp := sync.OnceFunc(func() {
		_ = inside.Close()
		_ = outside.Close()
	})
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		hangUp()
	}
	go pass(inside, outside)
	pass(outside, inside)
}
