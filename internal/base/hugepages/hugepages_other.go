//go:build !linux

package hugepages

// Gather needs Linux.
func Gather() {}
