package disk

import "golang.org/x/sys/unix"

// Free returns how many bytes an ordinary user can still write on the disk that has a path.
func Free(path string) (uint64, error) {
	var stats unix.Statfs_t
	err := unix.Statfs(path, &stats)
	return stats.Bavail * uint64(stats.Bsize), err
}
