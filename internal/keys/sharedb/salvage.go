package sharedb

import (
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
)

// Salvage makes a whole backup of a copy that vault.SalvagePaged opens, and counts the shares that the copy has lost.
func Salvage(fs disk.FS, name string, password vault.Password) (sealed []byte, lost int, _ error) {
	file, opened, err := vault.SalvagePaged(fs, name, kind, password)
	if err != nil {
		return nil, 0, err
	}
	defer opened.Wipe()
	c, err := replayWith(opened, func(c *Contents) { lost = c.dropErasedShares() })
	if err != nil {
		return nil, 0, explain(name, err)
	}
	sealed, err = file.Copy(c.whole())
	return sealed, lost, err
}

func (c *Contents) dropErasedShares() (dropped int) {
	for key, v := range c.Validators.All {
		count := len(v.Generations)
		if v.Generations = withoutErasedShares(v.Generations); v.Newest().Share == erasedShare {
			v.Newest().Share = nil
			dropped++
		}
		c.Validators.Set(key, v)
		dropped += count - len(v.Generations)
	}
	for digest, p := range c.Pending {
		if p.Share == erasedShare {
			delete(c.Pending, digest)
			dropped++
		}
	}
	return dropped
}
