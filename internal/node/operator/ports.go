package operator

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// TryPorts listens for a moment where a start would. held has the addresses of the operator that runs from dir now, if any.
// On their ports it can try only the host, and look for other programs' sockets.
func (c Config) TryPorts(over sockets.Network, dir string, held ...string) error {
	var othersTCP, othersUDP []netip.AddrPort
	if worker, err := keeper.FindWorker(filepath.Join(dir, RunDir)); err == nil {
		othersTCP, othersUDP = worker.OthersSockets()
	}
	failed := func(setting string, err error) error {
		return fmt.Errorf("%w; free the port, or choose another %s", err, setting)
	}
	peers, err := tryPort(over, c.Listen, held, slices.Concat(othersTCP, othersUDP))
	if err != nil {
		return failed("listen", err)
	}
	if network, carriesUDP := over.(sockets.UDPNetwork); carriesUDP && !isHeld(c.Listen, held) {
		datagrams, err := network.ListenUDP(peers.String())
		if err != nil {
			return failed("listen", err)
		}
		_ = datagrams.Close() // it was never used
	}
	status, err := tryPort(over, c.StatusListen, held, othersTCP)
	if err == nil && overlap(peers, status) {
		err = errors.New("listen and status_listen have the same port")
	}
	if err != nil {
		return failed("status_listen", err)
	}
	return nil
}

// tryPort returns the address with its host resolved.
func tryPort(over sockets.Network, address string, held []string, others []netip.AddrPort) (netip.AddrPort, error) {
	trial := address
	host, port, _ := net.SplitHostPort(address) // the trial says what is wrong with it
	if isHeld(address, held) {
		trial = net.JoinHostPort(host, "0")
	}
	listener, err := over.Listen(trial)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ip, _, _ := net.SplitHostPort(listener.Addr().String())
	resolved, err := netip.ParseAddrPort(net.JoinHostPort(ip, cmp.Or(port, "0")))
	if err = errors.Join(err, listener.Close()); err != nil || trial == address {
		return resolved, err
	}
	// Another's socket for all of one family leaves the other family free. Ours takes both.
	isInTheWay := func(other netip.AddrPort) bool {
		return overlap(resolved, other) && (resolved.Addr().IsUnspecified() || resolved.Addr().Is4() == other.Addr().Is4())
	}
	if i := slices.IndexFunc(others, isInTheWay); i >= 0 {
		return resolved, fmt.Errorf("cannot listen on %s: another program has %s", address, others[i])
	}
	return resolved, nil
}

func isHeld(address string, held []string) bool {
	_, port, err := net.SplitHostPort(address)
	return err == nil && slices.ContainsFunc(held, func(ours string) bool { return strings.HasSuffix(ours, ":"+port) })
}

// overlap reports whether two addresses name one port of one interface.
func overlap(a, b netip.AddrPort) bool {
	return a.Port() == b.Port() && a.Port() != 0 && (a.Addr() == b.Addr() || a.Addr().IsUnspecified() || b.Addr().IsUnspecified())
}
