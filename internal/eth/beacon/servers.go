package beacon

import (
	"cmp"
	"net"
	"net/url"
	"strings"
)

// CountServers returns how many different hosts and ports some URLs name. A path or a key can differ on one node.
func CountServers(urls []string) int {
	servers := map[string]bool{}
	for _, text := range urls {
		if !strings.Contains(text, "://") {
			text = "http://" + text
		}
		u, err := url.Parse(strings.TrimSpace(text))
		if err != nil {
			continue
		}
		host := strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")
		if ip := net.ParseIP(host); ip.IsLoopback() || ip.IsUnspecified() {
			host = "localhost"
		} else if ip != nil {
			host = ip.String()
		}
		port := cmp.Or(strings.TrimLeft(u.Port(), "0"), map[string]string{"http": "80", "https": "443"}[u.Scheme])
		servers[net.JoinHostPort(host, port)] = true
	}
	return len(servers)
}

// SharesServer reports whether two endpoints have the same host and port.
func (e Endpoint) SharesServer(other Endpoint) bool {
	return CountServers([]string{e.at.typed, other.at.typed}) == 1
}
