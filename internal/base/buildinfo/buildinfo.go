// Package buildinfo says which build of Splitkey is running.
package buildinfo

import "runtime/debug"

// release is set by the linker in `make release`.
var release string

// Version names the release. For any other build it is what Go has recorded: the commit's tag, or its date and hash.
func Version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
