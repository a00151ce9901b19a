package sharedb

import (
	"sync"
	"weak"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// derived remembers what takes a look at every validator, until the contents change. It keeps no old contents in memory.
type derived[T any] struct {
	mu    sync.Mutex
	from  weak.Pointer[Contents]
	value T
}

func (d *derived[T]) of(c *Contents, derive func(*Contents) T) T {
	d.mu.Lock()
	defer d.mu.Unlock()
	if from := weak.Make(c); d.from != from {
		d.from, d.value = from, derive(c)
	}
	return d.value
}

// Fingerprint is that of the present contents.
func (db *DB) Fingerprint() manifest.Digest {
	return db.fingerprint.of(db.Contents(), (*Contents).Fingerprint)
}

// Count is that of the present contents.
func (db *DB) Count() Count { return db.count.of(db.Contents(), (*Contents).Count) }
