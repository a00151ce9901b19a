package poolstate

import "github.com/splitkey/splitkey/internal/keys/manifest"

// WithSpent returns the state as if the hot key had sealed so many bytes.
func (s *State) WithSpent(bytes int64) *State {
	next := s.clone()
	next.spent = s.spent.with(manifest.Digest(s.HotKey.Key), bytes)
	return next
}
