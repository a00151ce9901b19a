package beacon

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A history has what one node shows, and when. Its last entry is the answer that is judged. The payload is due at 6 s.
func TestAPayloadIsPresentOnlyIfItsEnvelopeIsKnownToBeTimely(t *testing.T) {
	for name, c := range map[string]struct{ client, history, want string }{
		"timely":                        {"nimbus", "head@1s gossip@2s present@6s", "present"},
		"timely, with late blobs":       {"nimbus", "head@1s gossip@2s absent@6s present@8s", "present"},
		"timely, with no blobs":         {"nimbus", "head@1s gossip@2s absent@6s absent@9s", "present"},
		"timely, by the API":            {"nimbus", "head@1s present@6s present@9s", "present"},
		"timely, with no stream":        {"nimbus", "present@6s", "present"},
		"timely, by the nodes' clocks":  {"nimbus", "head@1s gossip@6.2s absent@6.4s present@7s", "present"},
		"late, by the nodes' clocks":    {"nimbus", "head@1s absent@5.6s gossip@5.8s present@5.8s", "absent"},
		"late":                          {"nimbus", "head@1s absent@6s gossip@7s present@7.1s", "absent"},
		"late, on an unnamed client":    {"", "head@1s absent@6s gossip@7s present@7.1s", "absent"},
		"late, as its block is":         {"nimbus", "head@7.5s present@7.6s", "absent"},
		"withheld":                      {"nimbus", "head@1s absent@6s absent@9s", "absent"},
		"imported late with no event":   {"nimbus", "head@1s absent@6s present@7s", "doubt"},
		"the stream broke":              {"nimbus", "head@1s lost@2s absent@6s absent@9s", "doubt"},
		"the stream is buffered":        {"nimbus", "polled@0s head@1s absent@6s gossip@7s present@7s", "doubt"},
		"first asked after a start":     {"nimbus", "present@8s", "doubt"},
		"a fallback that is asked late": {"nimbus", "head@1s other@6s present@8s", "doubt"},
		"a fallback that heard it":      {"nimbus", "head@1s gossip@2s other@6s present@8s", "present"},
		"a client that keeps the time":  {"teku", "absent@6s present@8s", "present"},
	} {
		chain := &duty.Chain{Genesis: time.Unix(1e9, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 8, Deadline: 8 * time.Second}
		chain.SetForks([]duty.Fork{{Name: duty.Gloas}})
		var now time.Time
		client := ok(New("http://node"))
		client.chain.Store(chain)
		client.wall.Store(new(func() time.Time { return now }))
		n, block, got := client.nodes()[0], duty.Root{1}, ""
		n.software.client = c.client
		for entry := range strings.FieldsSeq(c.history) {
			what, into, _ := strings.Cut(entry, "@")
			now = chain.Start(5).Add(ok(time.ParseDuration(into)))
			switch what {
			case "head":
				n.arrivals.noteHead(block, now)
			case "gossip":
				n.arrivals.noteEnvelope(block, now)
			case "lost":
				n.arrivals.loseStream()
			case "polled":
				n.polled = true
			case "other":
				client.payloadDue(chain, 5)
			default:
				vote, err := client.timePayload(n, duty.PayloadAttestation{Block: block, Slot: 5, PayloadPresent: what == "present"})
				got = "absent"
				if errors.Is(err, errUntimed) {
					got = "doubt"
				} else if vote.(duty.PayloadAttestation).PayloadPresent {
					got = "present"
				}
			}
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}
