//go:build !linux

package doctor

// clockUnsynchronised needs Linux.
func clockUnsynchronised() bool { return false }
