package monitor

import (
	"fmt"
	"strings"
)

// shut reports whether other operators have tried to call us, and none got through.
func (s Snapshot) shut() bool { return s.Reach.Asked > 0 && s.Reach.Callers == 0 }

func (s Snapshot) describeReach() string {
	var open []string
	for _, address := range s.Reach.Addresses {
		if address.Callers > 0 {
			open = append(open, address.Address)
		}
	}
	var text string
	switch {
	case s.Reach.Asked == 0:
		text = "not known: no operator of a pool has tried to call us yet"
	case s.shut():
		text = "only by the calls that we make, and through " + counted(len(s.Reach.Relays), "forwarder", "forwarders")
	default:
		text = "at " + strings.Join(open, " and ")
	}
	if len(s.Links.Relayed) > 0 {
		text += "; " + counted(len(s.Links.Relayed), "link is", "links are") + " forwarded"
	}
	if s.Reach.Forwarded > 0 {
		text += fmt.Sprintf("; we have forwarded %d KiB for others", s.Reach.Forwarded>>10)
	}
	return text
}

func fewForwarders(r *review) []Concern {
	const fix = "Forward our port at the router, for TCP and UDP. " +
		"Or ask the pool for more operators that can be called."
	return when(r.shut() && len(r.Reach.Relays) < 2, fix, "nobody can call this operator, and it has %s",
		counted(len(r.Reach.Relays), "forwarder", "forwarders"))
}
