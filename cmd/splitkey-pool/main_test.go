package main

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/poolcli"
)

func TestTheWordPoolIsAddedOnlyWhereItIsMissing(t *testing.T) {
	for line, added := range map[string]string{
		"":                                 "pool",
		"log --dir pool":                   "pool ",
		"--dir pool log":                   "pool ",
		"--json plan --batch pool":         "pool ",
		"pool log --dir pool":              "",
		"--dir pool --json pool log":       "",
		"--beacon http://node pool status": "",
		"help pool plan":                   "",
		"__complete pool pl":               "",
		"__completeNoDesc pool pl":         "",
	} {
		if got := strings.Join(underPool(poolcli.Root(), strings.Fields(line)), " "); got != added+line {
			t.Errorf("%q became %q, want %q", line, got, added+line)
		}
	}
}
