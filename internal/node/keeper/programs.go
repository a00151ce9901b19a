package keeper

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
)

// formatVersion finds each format among the lines that `version` prints.
var formatVersion = regexp.MustCompile(`(?m)(?:^stores: |, |^  )([^,\n]+?) v?([0-9]+)\b`)

// checkReads fails if another program's `version` names a format that we write, but only in earlier versions.
func checkReads(version string, writes map[string]int) error {
	newest := map[string]int{}
	for _, match := range formatVersion.FindAllStringSubmatch(version, -1) {
		number, _ := strconv.Atoi(match[2])
		newest[match[1]] = max(newest[match[1]], number)
	}
	for _, name := range slices.Sorted(maps.Keys(writes)) {
		if theirs, isKnown := newest[name]; isKnown && theirs < writes[name] {
			return fmt.Errorf("reads only version %d of the %s, where we write %d", theirs, name, writes[name])
		}
	}
	return nil
}

// RunKeepersProgram replaces a worker that has not attached yet by the program of its keeper, which Linux still has after
// its file was replaced. It returns if that is this program, or cannot be run.
func RunKeepersProgram(before func()) {
	keeper := &Process{dir: filepath.Join("/proc", strconv.Itoa(os.Getppid()))}
	program := filepath.Join(keeper.dir, "exe")
	if _, err := os.Stat(program); err == nil && IsWorker() && !keeper.RunsThisProgram() {
		before()
		_ = syscall.Exec(program, os.Args, os.Environ()) //nolint:gosec // it is our parent's own program
	}
}
