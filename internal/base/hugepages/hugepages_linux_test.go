package hugepages

import (
	"os"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyMemoryThatIsHalfUsedIsGathered(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 3*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	start := uintptr(unsafe.Pointer(&memory[0]))
	skipped := -start % hugePage
	full, sparse := start+skipped, start+skipped+hugePage
	memory = memory[skipped:]
	for at := 0; at < hugePage/2; at += smallPage {
		memory[at] = 7
	}
	memory[hugePage] = 7
	pagemap, err := os.Open("/proc/self/pagemap")
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || os.Getpagesize() != smallPage || !strings.Contains(string(setting), "[madvise]") {
		t.Skip("this system does not leave huge pages to the program")
	}
	defer func() { _ = pagemap.Close() }()

	Gather()
	if !isHalfUsed(pagemap, full) || isHalfUsed(pagemap, sparse) || memory[smallPage] != 7 {
		t.Errorf("in use: %v and %v, want only the first", isHalfUsed(pagemap, full), isHalfUsed(pagemap, sparse))
	}
}

func TestOnlyPrivateMemoryWithNoFileCounts(t *testing.T) {
	for line, want := range map[string]uintptr{
		"c000000000-c000400000 rw-p 00000000 00:00 0 \n":                     4 << 20,
		"c000000000-c000400000 rw-p 00000000 00:00 0     [anon: Go: heap]\n": 4 << 20,
		"c000400000-c004000000 ---p 00000000 00:00 0 \n":                     0,
		"00400000-01400000 rw-p 00000000 fe:00 1056     /usr/bin/splitkey\n": 0,
	} {
		if first, end := anonymousRange(line); end-first != want {
			t.Errorf("%q has %d bytes", line, end-first)
		}
	}
}
