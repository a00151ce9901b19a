//go:build !linux

package disk

// Alone cannot be known without Linux's leases.
func (editable) Alone() bool { return false }
