package folder

import (
	"strings"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/typed"
)

// v0.2.0 refuses a folder that has markFile. v0.3.0 and v0.3.1 refuse one with any text there but their own.
const (
	markFile     = "registry.json"
	migratedMark = `"This pool's log is on the chain. This file keeps earlier releases out of the folder."` // theirs
	upgradedMark = `"A release after v0.3.1 has written this folder. Upgrade, and do not remove this file."`
)

// markIn returns a file's text, or nothing if it cannot be read.
func markIn(path string) string {
	text, _ := typed.ReadFile(path)
	return strings.TrimSpace(string(text))
}

// MarkMigrated keeps earlier releases out of the folder, and out of every other that shares its store.
// It is for a pool whose log is on the chain for good. Any other may still need such a release.
func (f *Folder) MarkMigrated() error {
	if f.ReadOnly() {
		return nil
	}
	if path := f.Path(markFile); markIn(path) != upgradedMark {
		if err := disk.Save(path, []byte(upgradedMark+"\n")); err != nil {
			return err
		}
	}
	return f.Store.MarkUpgraded()
}
