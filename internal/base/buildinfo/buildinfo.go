// Package buildinfo says which build of Splitkey is running.
package buildinfo

import (
	"cmp"
	"regexp"
	"runtime/debug"
	"strings"
	"sync"
)

// sourceRelease is the release that this source is, or leads up to: the changelog's first heading.
const sourceRelease = "v0.5.0"

// release is set by the linker in `make release`.
var release string

// Version names the release, however the program was built. A commit that has no tag also shows its hash.
func Version() string { return cmp.Or(release, recorded()) }

var recorded = sync.OnceValue(func() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return nameOf("")
	}
	return nameOf(info.Main.Version)
})

// pseudoVersion finds the hash in the version that Go makes up for a commit with no tag.
var pseudoVersion = regexp.MustCompile(`[-.][0-9]{14}-([0-9a-f]{12}(\+dirty)?)$`)

// nameOf takes the module's version, as Go has recorded it. A commit gets the same name as from `make release`,
// since operators and pools compare their names.
func nameOf(module string) string {
	if commit := pseudoVersion.FindStringSubmatch(module); commit != nil {
		return sourceRelease + "-" + commit[1]
	}
	if strings.HasPrefix(module, "v") {
		return module
	}
	return sourceRelease + "-source"
}
