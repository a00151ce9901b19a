package hugepages

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	smallPage = 4 << 10
	hugePage  = 2 << 20
	entrySize = 8 // in /proc/self/pagemap, for each small page
	// longestGathering is enough for some tens of MiB. A larger heap takes several calls.
	longestGathering = 20 * time.Millisecond
)

// Gather makes a huge page of each stretch of 2 MiB that is at least half in use. It copies that memory, so call it at a
// quiet moment. If the system has huge pages turned off, or refuses, all works as before.
func Gather() {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !strings.Contains(string(setting), "[madvise]") || os.Getpagesize() != smallPage {
		return
	}
	mappings, _ := os.ReadFile("/proc/self/maps")
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return
	}
	defer func() { _ = pagemap.Close() }()
	began := time.Now()
	for line := range strings.Lines(string(mappings)) {
		first, end := anonymousRange(line)
		for at := (first + hugePage - 1) &^ (hugePage - 1); at+hugePage <= end; at += hugePage {
			if time.Since(began) > longestGathering {
				return
			}
			if isHalfUsed(pagemap, at) {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE) // which changes no byte
			}
		}
	}
}

// anonymousRange returns the addresses in a line of /proc/self/maps, if that is private memory with no file behind it.
func anonymousRange(line string) (first, end uintptr) {
	if strings.Contains(line, " rw-p 00000000 00:00 0 ") {
		_, _ = fmt.Sscanf(line, "%x-%x", &first, &end) // a failure leaves the range empty
	}
	return first, end
}

func isHalfUsed(pagemap *os.File, at uintptr) bool {
	var entries [hugePage / smallPage * entrySize]byte
	if _, err := pagemap.ReadAt(entries[:], int64(at/smallPage*entrySize)); err != nil {
		return false
	}
	present := uint64(0)
	for i := 0; i < len(entries); i += entrySize {
		present += binary.NativeEndian.Uint64(entries[i:]) >> 63
	}
	return 2*present*smallPage >= hugePage
}
