package poollog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// An exit takes no entry, so nothing in the log uses its mandate up, and every member gets to see that mandate. It
// therefore names a last moment, and the hot key that may show it. Both lie in Previous, for which an exit has no other
// use: 8 bytes of the Moment, and then the first 24 bytes of the key.
const momentBytes = 8

// LimitExit makes an exit's mandate count only for one hot key, and only until some time. Call it before Sign.
func (m *Mandate) LimitExit(hotKey manifest.Key, until time.Time) {
	binary.BigEndian.PutUint64(m.Previous[:], uint64(MomentOf(until)))
	copy(m.Previous[momentBytes:], hotKey[:])
}

// ExitUntil returns the last moment at which an exit's mandate counts.
func (m *Mandate) ExitUntil() time.Time { return Moment(binary.BigEndian.Uint64(m.Previous[:])).Time() }

// CheckExitLimits fails unless an exit's mandate counts for this hot key, at this time.
func (m *Mandate) CheckExitLimits(hotKey manifest.Key, now time.Time) error {
	const remedy = "run `splitkey pool exit` again, for a new one"
	switch {
	case m.Previous == manifest.Digest{}:
		return errors.New("the exit's mandate is from an older build, and would never expire: " + remedy)
	case !bytes.HasPrefix(hotKey[:], m.Previous[momentBytes:]):
		return errors.New("the exit's mandate is for another hot key: " + remedy)
	case now.After(m.ExitUntil()):
		return fmt.Errorf("the exit's mandate expired at %s: %s", m.ExitUntil().UTC().Format(time.RFC3339), remedy)
	}
	return nil
}
