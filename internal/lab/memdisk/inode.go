package memdisk

import (
	"bytes"
	"math/rand/v2"
)

const sectorSize = 512

// inode is a file's contents, whatever its name.
type inode struct {
	cached  []byte  // what a read returns
	stored  []byte  // what is on the medium
	clean   int     // no Sync will write cached[:clean]: one did, or one failed to
	emptied bool    // stored is from before a truncation that is not synced
	patches []patch // while there are any, nothing else is unsynced
}

func settled(data []byte) *inode {
	return &inode{cached: bytes.Clone(data), stored: bytes.Clone(data), clean: len(data)}
}

func (n *inode) empty() { n.cached, n.clean, n.emptied, n.patches = nil, 0, len(n.stored) > 0, nil }

func (n *inode) sync(succeeds bool) {
	if succeeds && len(n.patches) > 0 {
		for _, p := range n.patches {
			n.stored = p.onto(n.stored)
		}
	} else if succeeds {
		n.stored, n.emptied = n.storedWith(n.cached[n.clean:]), false
	}
	n.clean, n.patches = len(n.cached), nil
}

// storedWith returns the medium after dirty data reaches it. What a failed Sync lost is a hole of zeros.
func (n *inode) storedWith(dirty []byte) []byte {
	stored := n.stored
	if n.emptied {
		stored = nil
	}
	hole := make([]byte, n.clean-len(stored))
	return append(append(stored, hole...), dirty...)
}

func (n *inode) afterPowerCut(random *rand.Rand) []byte {
	if len(n.patches) > 0 {
		return n.patchedInPart(random)
	}
	dirty := bytes.Clone(n.cached[n.clean:])
	switch random.IntN(5) {
	case 0: // nothing arrived
		return n.stored
	case 1: // the start arrived
		dirty = dirty[:random.IntN(len(dirty)+1)]
	case 2: // the new length arrived, and only the start of the data
		clear(dirty[random.IntN(len(dirty)+1):])
	case 3: // sectors arrived out of order
		for start := -(n.clean % sectorSize); start < len(dirty); start += sectorSize {
			if random.IntN(2) == 0 {
				clear(dirty[max(start, 0):min(start+sectorSize, len(dirty))])
			}
		}
	}
	return n.storedWith(dirty)
}
