package datagram

import "time"

const (
	// datagramsPerFrame covers three copies of every piece of a frame, and the acknowledgements.
	datagramsPerFrame = 16
	// flowRate is the datagrams a second that a flow may bring beyond what its frames earn.
	flowRate = 20
	// allowanceBurst is over three copies of a full window of frames.
	allowanceBurst = 256
)

// allowance limits how many datagrams we work on for one sender. It starts full.
type allowance struct {
	spent float64
	at    time.Time
}

// hasRoom brings the allowance up to date, and reports whether one more datagram fits.
func (a *allowance) hasRoom(now time.Time) bool {
	a.earn(now.Sub(a.at).Seconds() * flowRate)
	a.at = now
	return a.spent < allowanceBurst
}

func (a *allowance) spend()                 { a.spent++ }
func (a *allowance) earn(datagrams float64) { a.spent = max(0, a.spent-datagrams) }
