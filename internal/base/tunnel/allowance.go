package tunnel

import "golang.org/x/time/rate"

// Each forwarder may bring so many packets of a kind in one key's name at once, and then so many in a second.
const (
	// An opening or an acceptance costs us a signature check.
	openingBurst      = 16
	openingsPerSecond = 4
	// A segment costs us an acknowledgement. That many long segments are more than a forwarder takes from one key.
	segmentBurst      = 4096
	segmentsPerSecond = 1024
)

// account is what one forwarder has brought in one key's name. A forwarder thus cannot use up a key's allowance at the others.
type account struct {
	forwarder, sender Key
	kind              byte
}

// allow takes one packet off an account.
func (e *Endpoint) allow(forwarder, sender Key, kind byte) bool {
	a := account{forwarder: forwarder, sender: sender, kind: kind}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.accounts[a] == nil {
		if kind == kindSegment {
			e.accounts[a] = rate.NewLimiter(segmentsPerSecond, segmentBurst)
		} else {
			e.accounts[a] = rate.NewLimiter(openingsPerSecond, openingBurst)
		}
	}
	return e.accounts[a].Allow()
}
