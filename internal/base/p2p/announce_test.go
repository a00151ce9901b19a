package p2p

import (
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/memnet"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// Node 1 knows the frames that begin with N and with 0xff. Node 2 comes back as one release after another.
func TestANewFrameGoesOnlyToAProcessThatHasAnnouncedIt(t *testing.T) {
	for name, drop := range map[string]func(_, _ netip.AddrPort) bool{"datagrams": nil, "the stream alone": dropAll} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				wires := new(memnet.Network)
				wires.DropDatagrams(drop)
				process := func(id ID, tags string) *node {
					host := wires.Host(netip.AddrFrom4([4]byte{10, 0, 0, byte(id)}))
					cfg := Config{Self: id, Identity: key(id), Timeout: 2 * time.Second, Sockets: host, NewTags: []byte(tags)}
					return &node{t: t, cfg: cfg, door: must(host.Listen(":9000"))}
				}
				a := process(1, "N\xff").run(listed(2, nowhere))
				for _, tags := range []string{"N", "", "\xffN", "M\xff", ""} {
					if a.Knows(2, 'N') || a.Knows(2, 0xff) {
						t.Error("a peer with no link knows a new frame")
					}
					frames := []string{"Not yet linked", "\xff not yet linked", "old, not yet linked", "Now", "\xff now", "old"}
					for _, frame := range frames[:3] {
						a.Send(2, []byte(frame))
					}
					b := process(2, tags).run(a.entry())
					time.Sleep(time.Second)
					for _, frame := range frames[3:] {
						a.Send(2, []byte(frame))
					}
					time.Sleep(time.Second)
					for _, frame := range frames {
						announced := strings.IndexByte(tags, frame[0]) >= 0
						if b.has(frame) != (announced || frame[0] == 'o') || a.Knows(2, frame[0]) != announced {
							t.Errorf("with %q announced, %q: arrived %v, known %v", tags, frame, b.has(frame), a.Knows(2, frame[0]))
						}
					}
					if !b.Knows(1, 'N') || b.Knows(1, 'M') || b.linkUps.Load() != 1 {
						t.Errorf("with %q announced, the caller has misread the callee, or has lost its link", tags)
					}
					must(0, b.Close())
					time.Sleep(time.Second)
				}
			})
		})
	}
}

func TestOfTwoProcessesOnlyTheOneThatKnowsAFrameGetsIt(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, later, earlier := newNode(t, 1), newNode(t, 2), newNode(t, 2)
	a.cfg.NewTags, later.cfg.NewTags = []byte("N"), []byte("N")
	join(later, a)
	earlier.run(a.entry())
	a.reach(earlier, "old")
	a.reach(later, "New")
	a.reach(earlier, "old again")
	if a.Knows(2, 'N') || earlier.has("New") {
		t.Errorf("known: %v; the earlier release has got it: %v", a.Knows(2, 'N'), earlier.has("New"))
	}
}

func TestTheLayoutOfAnAnnouncement(t *testing.T) {
	tags := setOf([]byte{0, 9, 0x17})
	if name := tags.subject().CommonName; name != "010280" {
		t.Errorf("got %q", name)
	}
	for _, name := range []string{"", "operator", "ffx", strings.Repeat("ff", 33)} {
		if parseTags(name) != (tagSet{}) {
			t.Errorf("%q announces something", name)
		}
	}
}

func FuzzAnnouncement(f *testing.F) {
	f.Add("010280")
	f.Fuzz(func(t *testing.T, name string) {
		var tags tagSet
		allocation.Check(t, []byte(name), func() { tags = parseTags(name) })
		if parseTags(tags.subject().CommonName) != tags {
			t.Errorf("%q does not come back", name)
		}
	})
}
