package web

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// OnlyForHosts refuses a request whose Host is a name that is not listed. The refusal ends with some advice.
// Any web page can point its own name at this machine (DNS rebinding), and the browser then lets that page read the answers.
// Such a request always carries the page's name, so an IP address, localhost and no Host at all are safe.
func OnlyForHosts(names []string, advice string, next http.Handler) http.Handler {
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
		refusal := fmt.Sprintf("this service does not answer to the name %q; use its IP address, or %s", name, advice)
		http.Error(w, refusal, http.StatusForbidden)
	})
}

// hostName drops the port, the case and a closing dot.
func hostName(host string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: host}).Hostname(), "."))
}
