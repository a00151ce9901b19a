// Package buildinfo says which build of Splitkey is running.
package buildinfo

import "runtime/debug"

// Version is the tag that the program was built from, or else the date and hash of the commit. Go records it at the build.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
