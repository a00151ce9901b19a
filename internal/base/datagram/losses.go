package datagram

const (
	// lossMemory is for how many datagrams, sent or received, a loss is remembered.
	lossMemory = 2000
	// heavyLosses is how many remembered losses call for a third copy.
	heavyLosses = 24
)

// losses decides how often each frame is sent.
// It counts over all of a port's flows, because a single flow carries too few datagrams to show a loss in time.
type losses struct {
	datagrams uint64              // sent and received, ever
	forgetAt  [heavyLosses]uint64 // for each of the latest losses, the count of datagrams that ends its memory
	oldest    int                 // an index of forgetAt
}

func (l *losses) add() {
	l.forgetAt[l.oldest] = l.datagrams + lossMemory
	l.oldest = (l.oldest + 1) % heavyLosses
}

func (l *losses) copies() int {
	newest := (l.oldest + heavyLosses - 1) % heavyLosses
	switch {
	case l.datagrams < l.forgetAt[l.oldest]:
		return 3
	case l.datagrams < l.forgetAt[newest]:
		return 2
	default:
		return 1
	}
}
