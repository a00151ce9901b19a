package sockets

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// sharedSpace is that of carriers' NAT, and of some private overlays.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

// Resolve returns the IP addresses and ports that a dial of host:port would try. Only the system's network has names.
func Resolve(ctx context.Context, network Network, address string) ([]netip.AddrPort, error) {
	if at, err := netip.ParseAddrPort(address); err == nil || network != TCP {
		return []netip.AddrPort{at}, err
	}
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return nil, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	var all []netip.AddrPort
	for _, ip := range ips {
		all = append(all, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return all, err
}

// IsNear reports whether an address may lie in our own network: it is private, or on the subnet of one of our interfaces.
func IsNear(network Network, ip netip.Addr) bool {
	ip = ip.Unmap().WithZone("")
	if !ip.IsGlobalUnicast() || ip.IsPrivate() || sharedSpace.Contains(ip) {
		return true
	}
	if network != TCP {
		return false
	}
	own, _ := net.InterfaceAddrs() // without them, only the private addresses count
	return slices.ContainsFunc(own, func(a net.Addr) bool {
		subnet, ok := a.(*net.IPNet)
		return ok && subnet.Contains(ip.AsSlice())
	})
}
