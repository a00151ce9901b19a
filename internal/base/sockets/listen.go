package sockets

import "net"

// IsLoopback reports whether a host:port can be reached from this machine only.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// ListenFor returns where to listen so as to be reached at an address. A machine's name
// may not stand for one of its own interfaces, so all but loopback addresses listen on every one.
func ListenFor(address string) string {
	if IsLoopback(address) {
		return address
	}
	_, port, _ := net.SplitHostPort(address)
	return ":" + port
}
