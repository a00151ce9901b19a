package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/cmd/internal/poolcli"
)

func rootFor(line string) *cobra.Command {
	if strings.HasPrefix(line, "pool ") {
		return poolcli.Root()
	}
	return newCommand()
}

// document is what a command has printed with --json.
type document struct{ value any }

// at returns, as text, what a path such as "deposits.0.file" leads to. A last step of # counts a list.
func (d document) at(path string) string {
	value := d.value
	for step := range strings.SplitSeq(path, ".") {
		list, isList := value.([]any)
		object, _ := value.(map[string]any)
		if i, err := strconv.Atoi(step); err == nil && i < len(list) {
			value = list[i]
		} else if value = object[step]; step == "#" && isList {
			value = len(list)
		}
	}
	return fmt.Sprint(value)
}

// script runs a command as a script would: with --json, and with no terminal. Each want is PATH=VALUE.
func (s *shell) script(line string, wants ...string) (d document) {
	s.Helper()
	var stdout bytes.Buffer
	var stderr terminal
	root := rootFor(line)
	root.SetIn(strings.NewReader(""))
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	err := cli.Execute(s.Context(), root, strings.Fields(strings.ReplaceAll(line+" --json", "BEACON", s.beacon)))
	isSound := json.Unmarshal(stdout.Bytes(), &d.value) == nil && (err != nil) == strings.Contains(fmt.Sprint(wants), "error.")
	for _, want := range wants {
		path, value, _ := strings.Cut(want, "=")
		isSound = isSound && d.at(path) == value
	}
	if !isSound || strings.Contains(stdout.String(), secret) {
		s.Fatalf("splitkey %s\nwant %q; got %v:\n%s\n%s", line, wants, err, &stdout, &stderr)
	}
	return d
}

func TestEveryCommandHasAResultInJSON(t *testing.T) {
	s, commands := &shell{T: t}, 0
	var walk func(*cobra.Command)
	walk = func(cmd *cobra.Command) {
		for _, sub := range cmd.Commands() {
			walk(sub)
		}
		line := strings.TrimPrefix(cmd.CommandPath(), "splitkey ")
		if !cmd.HasParent() || line == "pool" {
			return
		}
		if commands++; cmd.HasSubCommands() && !cli.DeclaresResult(cmd) {
			s.script(line, "error.code=usage")
		} else if !cli.DeclaresResult(cmd) || cmd.LocalFlags().Lookup("json") != nil {
			t.Errorf("%s must call cli.Returns, and have no --json of its own", line)
		}
		s.script(line+" --no-such-flag", "error.code=usage")
	}
	walk(newCommand())
	walk(poolcli.Root())
	if commands < 60 {
		t.Errorf("there are only %d commands", commands)
	}
}

func TestEachErrorCodeIsDocumented(t *testing.T) {
	s := &shell{T: t}
	page := s.read("../../docs/automation.md")
	codes := regexp.MustCompile(`Code = "(\w+)"`).FindAllStringSubmatch(s.read("../internal/cli/codes.go"), -1)
	for _, code := range codes {
		if !strings.Contains(page, "| `"+code[1]+"` |") {
			t.Errorf("docs/automation.md lacks the code %s", code[1])
		}
	}
	if len(codes) == 0 {
		t.Error("there are no codes")
	}
}

func TestAnOperatorsCommandsCanBeRepeated(t *testing.T) {
	s := newScriptShell(t)
	made := s.script(initOperator("a"), "new=true", "name=a")
	s.script(initOperator("a"), "new=false", "identity="+made.at("identity"))
	s.script(initOperator("a")+" --capacity 6", "error.code=conflict")
	s.ok(s.initPool("p"), "")
	s.ok("pool create --dir p", "")
	spec := s.script("chain-spec show BEACON", "slot_ms=250").at("chain_spec")
	for _, step := range [][]string{
		{"chain-spec confirm", "chain_spec=" + spec},
		{"record --capacity 9", "sequence=1", "capacity=9"},
		{"serve p/definition.json", "pools.#=1", "pools.0.name=tidewell"},
		{"serve --stop tidewell", "pools.#=0"},
		{"serve --stop tidewel", "error.code=failed"},
		{"validators", "#=0"},
		{"slashing export history.json", "file=history.json"},
		{"slashing import history.json", "validators=0"},
		{"backup copy"},
		{"verify p/cluster.json", "operators=4"},
		{"status", "error.code=not_running"},
		{"version", "records.0.read_only=false"},
		{"password --new-password-file second", "vault=a/keys.vault"},
		{"validators", "error.code=password"},
	} {
		for range 2 {
			s.script(step[0]+" --dir a", step[1:]...)
		}
	}
}

// newScriptShell is newShell with the chain spec confirmed, so that no command asks for that.
func newScriptShell(t *testing.T) *shell {
	s := newShell(t)
	s.script(initOperator("a"), "error.code=not_confirmed")
	t.Setenv("SPLITKEY_CHAIN_SPEC", s.script("chain-spec show BEACON").at("chain_spec"))
	return s
}
