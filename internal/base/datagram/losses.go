package datagram

import "slices"

const (
	// lossMemory is for how many datagrams, sent or received, a loss is remembered.
	lossMemory = 2000
	// heavyLosses is how many remembered losses call for a third copy. No more are remembered of one peer.
	heavyLosses = 24
)

// losses decides how often each frame is sent.
// It counts over all of a port's flows, because a single flow carries too few datagrams to show a loss in time.
// But a peer can make losses up. So a frame goes by the losses of its own peer, and of all others but the worst.
type losses struct {
	datagrams  uint64 // sent and received, ever
	remembered []loss // oldest first
	ofPeer     map[uint32]int
}

type loss struct {
	peer     uint32
	forgetAt uint64 // a count of datagrams
}

func (l *losses) add(peer uint32) {
	l.forgetOld()
	if l.ofPeer == nil {
		l.ofPeer = map[uint32]int{}
	}
	if l.ofPeer[peer] == heavyLosses {
		l.forget(slices.IndexFunc(l.remembered, func(earlier loss) bool { return earlier.peer == peer }))
	}
	l.remembered = append(l.remembered, loss{peer, l.datagrams + lossMemory})
	l.ofPeer[peer]++
}

func (l *losses) forgetOld() {
	for len(l.remembered) > 0 && l.remembered[0].forgetAt <= l.datagrams {
		l.forget(0)
	}
}

func (l *losses) forget(at int) {
	peer := l.remembered[at].peer
	l.remembered = slices.Delete(l.remembered, at, at+1)
	if l.ofPeer[peer]--; l.ofPeer[peer] == 0 {
		delete(l.ofPeer, peer)
	}
}

// copies is for a frame to one peer.
func (l *losses) copies(to uint32) int {
	l.forgetOld()
	worst := 0
	for peer, count := range l.ofPeer {
		if peer != to {
			worst = max(worst, count)
		}
	}
	return copiesAfter(len(l.remembered) - worst)
}

// mostCopies is what no frame gets more of.
func (l *losses) mostCopies() int {
	l.forgetOld()
	return copiesAfter(len(l.remembered))
}

func copiesAfter(losses int) int {
	switch {
	case losses >= heavyLosses:
		return 3
	case losses > 0:
		return 2
	default:
		return 1
	}
}
