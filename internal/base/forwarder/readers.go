package forwarder

import (
	"slices"
	"time"
)

// Anybody who knows a pool's id holds its reader key. A hidden operator cannot tell such packets from votes before they
// have filled its downlink. So a forwarder passes one key only so many bytes from all readers together.
// Twelve forwarders then bring 6 Mbit/s. A reader sends little but requests and acknowledgements.
const (
	readersPerSecond = 64 << 10
	readersBurst     = 256 << 10
)

func (r *roster) isReader(key Key) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.readers, key)
}

// takesFromReader reports whether the receiver of a reader's packet can afford it. If not, the tunnel sends it again.
func (s *server) takesFromReader(body []byte) bool {
	receiver, _, ok := splitParty(body)
	s.mu.Lock()
	g := s.guests[receiver.Key]
	s.mu.Unlock()
	return !ok || g == nil || g.fromReaders.AllowN(time.Now(), len(body)+framing)
}
