package keeper

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoSuccessorIsOlderThanOurFiles(t *testing.T) {
	const version = "splitkey v0.3.0, built with go1.26.8 for linux/amd64\nspeaks: links 11, pool requests 5\n" +
		"stores: vault v2, slashing store 4\nrecords:\n  log entry 3\n  log entry 1 (read only)\n  pool definition 2\n"
	for _, test := range []struct {
		writes map[string]int
		want   string
	}{
		{map[string]int{"vault": 2, "slashing store": 4, "log entry": 3, "reservation": 1}, "<nil>"},
		{map[string]int{"vault": 1, "slashing store": 3, "log entry": 2}, "<nil>"},
		{map[string]int{"slashing store": 5}, "version 4 of the slashing store"},
		{map[string]int{"vault": 3}, "version 2 of the vault"},
		{map[string]int{"pool definition": 3}, "version 2 of the pool definition"},
	} {
		if got := fmt.Sprint(checkReads(version, test.writes)); !strings.Contains(got, test.want) {
			t.Errorf("%v: got %s, want %s", test.writes, got, test.want)
		}
	}
}
