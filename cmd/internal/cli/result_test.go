package cli

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/vault"
)

type made struct {
	Keys List[string] `json:"keys"`
}

func TestJSONIsOneDocumentOnTheStandardOutput(t *testing.T) {
	partly := Incomplete.Errorf("1 failed")
	const partlyInJSON = `"error":{"code":"incomplete","message":"1 failed"}`
	for _, c := range []struct {
		line           string
		result         any
		early          bool
		err            error
		stdout, stderr string
		exit           int
	}{
		{line: "make", result: made{}, stdout: "working"},
		{line: "make --json", result: &made{}, stdout: `{"keys":[]}`, stderr: "working"},
		{line: "--json make", result: made{[]string{"a"}}, err: partly, stdout: `{"keys":["a"],` + partlyInJSON + "}", exit: 1},
		{line: "make --json", err: partly, stdout: "{" + partlyInJSON + "}", exit: 1},
		{line: "make --json", result: (*made)(nil), err: partly, stdout: "{" + partlyInJSON + "}", exit: 1},
		{line: "make --json", result: []int{1}, err: partly, stdout: "[1]", stderr: partlyInJSON, exit: 1},
		{line: "make --json", result: made{}, early: true, stdout: `{"keys":[]}`},
		{line: "make --json", result: made{}, early: true, err: partly, stdout: `{"keys":[]}`, stderr: partlyInJSON, exit: 1},
		{
			line: "make --json", err: errors.Join(fmt.Errorf("a: %w", vault.ErrPassword)),
			stdout: `{"error":{"code":"password","message":"a: wrong password"}}`, exit: 1,
		},
		{
			line: "make --no --json", exit: 64,
			stdout: `{"error":{"code":"usage","message":"unknown flag: --no; see ` + "`splitkey make --help`" + `"}}`,
		},
		{line: "group --json", stdout: `{"error":{"code":"usage","message":"name a command; see ` + "`splitkey group --help`" + `"}}`, exit: 64},
		{line: "make", stdout: "working", exit: 1},            // it forgot its result
		{line: "make", result: 1, stdout: "working", exit: 1}, // or has one of another type
	} {
		cmd := &cobra.Command{Use: "make", RunE: func(cmd *cobra.Command, _ []string) error {
			Say(cmd, "working")
			if c.early {
				return errors.Join(ReturnNow(cmd, c.result), c.err)
			}
			Return(cmd, c.result)
			return c.err
		}}
		Returns[made](cmd)
		root := Root(new(string), new(string))
		root.AddCommand(cmd, Group("group", ""))
		var stdout, stderr strings.Builder
		root.SetOut(&stdout)
		root.SetErr(&stderr)
		exit := 0
		if err := Execute(t.Context(), root, strings.Fields(c.line)); err != nil {
			exit = ExitCode(err)
		}
		if stdout.String() != c.stdout+"\n" || !strings.Contains(stderr.String(), c.stderr) || exit != c.exit {
			t.Errorf("%+v: exit %d, stdout %q, stderr %q", c, exit, &stdout, &stderr)
		}
	}
}

func TestAnErrorInJSONHidesTheSecretsOfURLs(t *testing.T) {
	root := Root(new(string), new(string))
	root.AddCommand(Group("group", ""))
	var stdout strings.Builder
	root.SetOut(&stdout)
	err := Execute(t.Context(), root, []string{"group", "http://me:hunter2@node", "--json"})
	if err == nil || !strings.Contains(stdout.String(), `"usage"`) || strings.Contains(stdout.String(), "hunter2") {
		t.Errorf("%v: %s", err, &stdout)
	}
}
