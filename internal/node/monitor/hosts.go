package monitor

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// onlyForHosts refuses a request whose Host is a name that the operator's owner has not listed.
// Any web page can point its own name at this machine (DNS rebinding), and the browser then lets that page read the answers.
// Such a request always carries the page's name, so an IP address, localhost and no Host at all are safe.
func onlyForHosts(names []string, next http.Handler) http.Handler {
	known := []string{"", "localhost"}
	for _, name := range names {
		known = append(known, hostName(name))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := hostName(r.Host)
		if _, err := netip.ParseAddr(name); err == nil || slices.Contains(known, name) {
			next.ServeHTTP(w, r)
			return
		}
		http.Error(w, fmt.Sprintf("this operator does not answer to the name %q; use its IP address, or add the name to its status_hosts", name), http.StatusForbidden)
	})
}

// hostName drops the port, the case and a closing dot.
func hostName(host string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: host}).Hostname(), "."))
}
