package disk

import "golang.org/x/sys/unix"

// Alone asks for a write lease, which Linux grants only on a file that nobody else has open.
// It gives the lease back at once, since tar would skip a file that is leased.
func (f editable) Alone() bool {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return false
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return err == nil
}
