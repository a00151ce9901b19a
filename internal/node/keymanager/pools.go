package keymanager

import (
	"os"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// poolKeysLife bounds how long a change goes unseen that leaves the folder's time as it was, such as a file that is overwritten.
const poolKeysLife = time.Second

// poolKeys remembers which keys the pool definitions in a folder name, so that a stranger's call reads no file.
type poolKeys struct {
	mu       sync.Mutex
	keys     map[manifest.Key]bool
	readAt   time.Time
	modified time.Time // the folder's, at that reading
}

// has reports whether a definition in the folder names key. The definition is not verified.
func (p *poolKeys) has(folder string, key manifest.Key) bool {
	info, err := os.Stat(folder)
	if err != nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !info.ModTime().Equal(p.modified) || time.Since(p.readAt) > poolKeysLife {
		p.keys, p.readAt, p.modified = map[manifest.Key]bool{}, time.Now(), info.ModTime()
		for _, path := range manifest.Files(folder) {
			if definition, err := manifest.PeekPoolDefinition(path); err == nil {
				p.keys[definition.Key] = true
			}
		}
	}
	return p.keys[key]
}
