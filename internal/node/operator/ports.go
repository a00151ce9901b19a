package operator

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

// TryPorts listens for a moment where a start would. held has the addresses of the operator that runs now, if any.
// On their ports it can try only the host.
func (c Config) TryPorts(over sockets.Network, held ...string) error {
	trial := func(address string) string {
		host, port, err := net.SplitHostPort(address)
		if err == nil && slices.ContainsFunc(held, func(ours string) bool { return strings.HasSuffix(ours, ":"+port) }) {
			return net.JoinHostPort(host, "0")
		}
		return address
	}
	failed := func(setting string, err error) error {
		return fmt.Errorf("%w; free the port, or choose another %s", err, setting)
	}
	peers, err := over.Listen(trial(c.Listen))
	if err != nil {
		return failed("listen", err)
	}
	defer func() { _ = peers.Close() }() // it was never used
	if network, carriesUDP := over.(sockets.UDPNetwork); carriesUDP && trial(c.Listen) == c.Listen {
		datagrams, err := network.ListenUDP(peers.Addr().String())
		if err != nil {
			return failed("listen", err)
		}
		defer func() { _ = datagrams.Close() }() // nor was this
	}
	if overlap(c.Listen, c.StatusListen) {
		return failed("status_listen", errors.New("listen and status_listen have the same port"))
	}
	status, err := over.Listen(trial(c.StatusListen))
	if err != nil {
		return failed("status_listen", err)
	}
	return status.Close()
}

// overlap reports whether two addresses name one port of one interface.
func overlap(a, b string) bool {
	hostA, portA, _ := net.SplitHostPort(a) // a trial says what is wrong with either
	hostB, portB, _ := net.SplitHostPort(b)
	isAny := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	return portA == portB && portA != "0" && (hostA == hostB || isAny(hostA) || isAny(hostB))
}
