package buildinfo

import "regexp"

var versionForm = regexp.MustCompile(`^[0-9A-Za-z.+()-]{1,64}$`)

// Sanitise returns the version that another program has named, if it looks like one. The result is safe to print.
func Sanitise(version string) string {
	if !versionForm.MatchString(version) {
		return "unknown"
	}
	return version
}
