package planner

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The ids of a named batch follow from its name. So every folder finds the batch in the log, and of two folders that plan
// it at once, only one can make it. The log does not have the name.

const half = len(manifest.Digest{}) / 2

// BatchID returns the id of one validator of a named batch.
func BatchID(pool manifest.Digest, name string, number int) manifest.Digest {
	return withBatchMark(pool, name, sha256.Sum256(fmt.Appendf(nil, "splitkey batch %v %q %d", pool, name, number)))
}

// InBatch reports whether BatchID returns an id, or another of its tries, for some number.
func InBatch(pool manifest.Digest, name string, id manifest.Digest) bool {
	return manifest.TryGroup(withBatchMark(pool, name, id)) == manifest.TryGroup(id)
}

// withBatchMark makes an id's second half a hash of its first half and of the batch.
func withBatchMark(pool manifest.Digest, name string, id manifest.Digest) manifest.Digest {
	mark := sha256.Sum256(slices.Concat([]byte("splitkey batch mark"), pool[:], id[:half], []byte(name)))
	copy(id[half:], mark[:])
	return id
}
