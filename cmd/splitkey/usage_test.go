package main

import (
	"io"
	"maps"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/cmd/internal/poolcli"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestACommandLineThatCanNeverBeRightExitsWithUsage(t *testing.T) {
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	long := strings.Repeat("g", 40)
	for _, line := range []string{
		"plan --validators 1 --size 5",
		"plan --validators 1 --amount 33",
		"plan --validators 1 --amount 2049 --compounding",
		"plan --validators 1 --graffiti " + long,
		"policy --graffiti " + long,
		"resize --all --size 5",
		"import --no-history --size 5 keystore.json",
		"serve --listen nonsense",
		"serve --listen 127.0.0.1:99999",
		"report --from whenever",
		"migrate --accept 0x12",
		"guardian --keys 0x12",
		"bar f2 --guardian-password-file second" + guardianOf("p"),
	} {
		cmd := poolcli.Root()
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		err := cli.Execute(t.Context(), cmd, strings.Fields("pool "+line+" --dir p"))
		if err == nil || cli.ExitCode(err) != 64 || strings.Contains(err.Error(), "unknown") {
			t.Errorf("pool %s: got %v, want it refused for its value with 64", line, err)
		}
	}
}

func TestInitDropsALabelWithNoValue(t *testing.T) {
	s := newShell(t)
	line := initOperator("a") + " --label region= --label provider=acme"
	s.ok(line, "Made operator a")
	s.ok(line, "exists already")
	record, err := manifest.LoadOperatorRecord("a/record.json")
	if err != nil || !maps.Equal(record.Labels, map[string]string{"provider": "acme"}) {
		t.Errorf("the labels are %v (%v), want only the provider", record.Labels, err)
	}
}
