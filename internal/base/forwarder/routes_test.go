package forwarder

import (
	"flag"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

var deadPeers = flag.Int("dead-peers", 40, "how many peers the dead machine has")

// startLinked runs an operator that can be called. With no fellows it is as v0.3.1, which knows no detours.
func (w *world) startLinked(i int, fellows func(p2p.ID, int) []p2p.ID, peers ...int) (*Node, p2p.Links) {
	n := w.start(i, true, peers...)
	return n, w.openLinks(i, n, fellows, peers)
}

func noFellows(p2p.ID, int) []p2p.ID { return nil }

func (w *world) part(a, b int) {
	w.wires.Cut(ipOf(a), ipOf(b), time.Now(), time.Now().Add(time.Hour))
	w.wires.Cut(ipOf(b), ipOf(a), time.Now(), time.Now().Add(time.Hour))
}

func TestTheEndsOfABrokenRouteWithNoCommonPeerMeetAtTheForwarders(t *testing.T) {
	for name, fellows := range map[string]func(p2p.ID, int) []p2p.ID{"both new": noFellows, "one of v0.3.1": nil} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 6, func(w *world) {
				w.startForwarders(0, 1, 2, 3)
				_, a := w.startLinked(4, noFellows, 5)
				_, b := w.startLinked(5, fellows, 4)
				time.Sleep(time.Minute)
				w.part(4, 5)
				a.Send(6, []byte("vote"))
				b.Send(5, []byte("vote"))
				time.Sleep(3 * testTimeout)
				if len(a.Stats().Relayed) != 1 || len(b.Stats().Relayed) != 1 {
					t.Errorf("they have not met: %v; %v", a.Stats().WhyUnlinked, b.Stats().WhyUnlinked)
				}
			})
		})
	}
}

// Each peer of the dead machine has 34 others, and a duty with it in every slot.
func TestThePeersOfADeadMachineLeaveTheForwardersAlone(t *testing.T) {
	tier.Slow(t)
	dead := *deadPeers
	inWorld(t, dead+1, func(w *world) {
		var nodes []*Node
		var links []p2p.Links
		for i := range dead {
			peers := []int{dead}
			for step := 1; step <= 17; step++ {
				peers = append(peers, (i+step)%dead, (i+dead-step)%dead)
			}
			n, l := w.startLinked(i, noFellows, peers...)
			nodes, links = append(nodes, n), append(links, l)
		}
		w.startLinked(dead, noFellows, upTo(dead-1)...)
		time.Sleep(5 * time.Minute)
		for i := range dead {
			w.part(i, dead)
		}
		busiest := 0
		for second := range 120 {
			for i, n := range nodes {
				if second%12 == 0 {
					links[i].Send(p2p.ID(dead+1), []byte("vote"))
				}
				busiest = max(busiest, n.Status().Lines)
			}
			time.Sleep(time.Second)
		}
		t.Logf("the busiest of %d operators served %d lines at once", dead, busiest)
		if busiest > 2*checkers { // each peer doubts its own port, and has that tested
			t.Error("that is too many")
		}
	})
}
