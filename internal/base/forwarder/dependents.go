package forwarder

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// A forwarder cannot see whether its callers have other forwarders. So each says in its pings whether it needs this one.
//
// A forwarder that wants to leave first raises a claim, and goes only by the pings that have heard of it. A caller counts
// on no forwarder with a claim. So of those that ask one caller, the last to reach it is judged without all the others.

const (
	claimSize = 8
	// guestPatience is how long the callers may take to answer a claim.
	guestPatience = 3 * time.Second
)

type need byte

const (
	needNone need = 0 // it can be called, has no tunnel, or has another way for each
	needSole need = 1
	needLast need = 2 // it has other ways, and each of them may leave
)

// callerWord is the body of a caller's ping.
type callerWord struct {
	need  need
	claim uint64 // the forwarder's, as far as the caller has heard
	deaf  bool   // its release knows no claims
}

func (w callerWord) encode() []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(w.need)}, w.claim)
}

// reliance is what the ends of a line know of each other's needs and claims.
type reliance struct {
	// At the caller's end:
	claim  atomic.Uint64
	echoed atomic.Bool // a claim that is older than the line has come by now
	said   callerWord  // guarded by Node.pinging

	// At the forwarder's end:
	carries atomic.Bool
	heard   *callerWord // guarded by the server's mutex; nil until a ping has said anything
}

func (r *reliance) mayLeave() bool { return !r.echoed.Load() || r.claim.Load() != 0 }

// forwardersByPool returns those of each pool to which we have a line.
func (r *roster) forwardersByPool() map[[32]byte][]Key {
	r.mu.Lock()
	defer r.mu.Unlock()
	byPool := map[[32]byte][]Key{}
	for _, key := range r.live.Load().forwarders {
		if c := r.candidates[key]; c != nil {
			for _, pool := range c.pools {
				byPool[pool] = append(byPool[pool], key)
			}
		}
	}
	return byPool
}

// needs returns what we say to each forwarder. If we can be called we need none, since a hidden peer calls us.
func (n *Node) needs(lines map[Key]*line) map[Key]need {
	needs := map[Key]need{}
	if !n.Hidden() || n.tunnels.Tunnels() == 0 {
		return needs
	}
	mayLeave := func(key Key) bool { return lines[key] == nil || lines[key].mayLeave() }
	for _, ways := range slices.AppendSeq(n.tunnels.Ways(), maps.Values(n.roster.forwardersByPool())) {
		needed := slices.DeleteFunc(slices.Clone(ways), mayLeave)
		if len(needed) > 1 {
			continue
		}
		if len(needed) == 0 {
			needed = ways
		}
		why := needLast
		if len(ways) == 1 {
			why = needSole
		}
		for _, key := range needed {
			needs[key] = max(needs[key], why)
		}
	}
	return needs
}

// pingForwarders pings all, or else those for which we have news.
func (n *Node) pingForwarders(all bool) {
	n.pinging.Lock()
	defer n.pinging.Unlock()
	lines, words := n.roster.live.Load().byForwarder, map[Key]callerWord{}
	for key, l := range lines {
		words[key] = callerWord{claim: l.claim.Load()} // before the needs, which must be no older than what they answer
	}
	needs := n.needs(lines)
	for key, word := range words {
		word.need = needs[key]
		if l := lines[key]; all || word != l.said {
			l.said = word
			l.ping(word)
		}
	}
}

// SetLeaving raises or ends our claim to an absence, and tells the callers. It never waits.
func (n *Node) SetLeaving(leaving bool) {
	s := n.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if leaving == (s.claim != 0) {
		return
	}
	s.claim = 0
	if leaving {
		s.claims++
		s.claim = s.claims
	}
	for _, g := range s.guests {
		for _, a := range g.lines {
			s.tellClaim(a.line)
		}
	}
}

// tellClaim needs s.mu held.
func (s *server) tellClaim(l *line) {
	if l.heard != nil && !l.heard.deaf {
		l.sendAtOnce(kindLeaving, binary.BigEndian.AppendUint64(nil, s.claim))
	}
}

// owesAnswer needs s.mu held.
func (s *server) owesAnswer(a attached) bool {
	return s.claim != 0 && a.heard != nil && !a.heard.deaf && a.heard.claim != s.claim
}

// notePing is for the forwarder's end. It comes before the echo.
func (s *server) notePing(l *line, body []byte) {
	if len(body) == 0 {
		return
	}
	word := callerWord{need: need(body[0]), deaf: len(body) < 1+claimSize}
	if !word.deaf {
		word.claim = binary.BigEndian.Uint64(body[1:])
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l.heard = &word
	if word.claim != s.claim {
		s.tellClaim(l)
	} else if s.claim != 0 {
		wait.Signal(s.pinged)
	}
}

// AwaitGuests returns once each caller has answered our claim, or has had its time. Until it has, it counts as a dependent.
func (n *Node) AwaitGuests(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, guestPatience)
	defer cancel()
	for len(n.server.guestsWhere(n.server.owesAnswer)) > 0 && wait.ForSignal(ctx, n.server.pinged) {
	}
}

// guestsWhere returns the keys that have such a line. It calls is with s.mu held.
func (s *server) guestsWhere(is func(attached) bool) (keys []Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, g := range s.guests {
		if slices.ContainsFunc(g.lines, is) {
			keys = append(keys, key)
		}
	}
	return keys
}

// dependents returns the sorted names of the operators that may have no other way: those that have sent packets through
// us, and those that have let another forwarder leave because they have us.
func (n *Node) dependents() (names []string) {
	keys := n.server.guestsWhere(func(a attached) bool {
		if a.heard != nil && a.heard.need == needLast {
			return true
		}
		return a.carries.Load() && (a.heard == nil || a.heard.need != needNone || n.server.owesAnswer(a))
	})
	if n.HasLeft != nil {
		keys = slices.DeleteFunc(keys, n.HasLeft)
	}
	n.roster.mu.Lock()
	defer n.roster.mu.Unlock()
	for _, key := range keys {
		if name, isOperator := n.roster.names[key]; isOperator { // otherwise it is a pool's command
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
