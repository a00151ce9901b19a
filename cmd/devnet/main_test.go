package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestWhatCannotRunExitsTwoAndSaysWhy(t *testing.T) {
	dir := t.TempDir()
	good, bad, out := filepath.Join(dir, "good.yaml"), filepath.Join(dir, "bad.yaml"), filepath.Join(dir, "out")
	for path, text := range map[string]string{good: "{validators: 1, operators: 7}", bad: "validaters: 1"} {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	for want, args := range map[string][]string{
		"validaters":            {"run", bad, "--out", out},
		`"out"`:                 {"run", good},
		"not an earlier record": {"run", good, "--out", dir},
		"run SCENARIO --out":    {"run"},
		`dialects is "latin"`:   {"run", good, "--out", out, "--dialects", "zero,latin"},
		"cannot be judged":      {"audit", dir},
		"such as alpha=1-75":    {"prepare", good, "--out", out, "--chain", "hub:1", "--host", "alpha"},
		"operator 7 is on 0":    {"prepare", good, "--out", out, "--chain", "hub:1", "--host", "alpha=1-6"},
		"devnet prepare":        {"host", dir, "--operators", "1-7", "--data", out, "--record", out},
	} {
		cmd := newCommand()
		cmd.SetArgs(args)
		if err := cmd.ExecuteContext(t.Context()); exitCode(err) != exitCouldNotRun || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want word of %s", args, err, want)
		}
	}
}

func TestAChainByItself(t *testing.T) {
	const key = "0xa99a76ed7796f7be22d5b7e85deeb7c5677e88e511e0b337618f8c4eb61349b4bf2d153f649f7b53359fe8b94a38e44c"
	run := func(ctx context.Context, out io.Writer, args ...string) int {
		cmd := newCommand()
		cmd.SetArgs(args)
		cmd.SetOut(out)
		cmd.SetErr(out)
		return exitCode(cmd.ExecuteContext(ctx))
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	printed, printer := io.Pipe()
	code := make(chan int, 1)
	go func() {
		code <- run(ctx, printer, "chain", "--listen", "127.0.0.1:0", "--slot", "100ms")
		_ = printer.Close()
	}()
	var address string
	if _, err := fmt.Fscanf(printed, "Beacon API at %s", &address); err != nil {
		t.Fatal(err)
	}
	go func() { _, _ = io.Copy(io.Discard, printed) }()

	for _, step := range []struct {
		args string
		code int
		says string
	}{
		{"elsewhere " + key, exitCouldNotRun, ""},
		{"deposit main_test.go", exitCouldNotRun, ""},
		{"deposit --wait " + strings.TrimPrefix(key, "0x"), exitHeld, "Validator 0"}, // as a keystore has it
		{"elsewhere " + key, exitHeld, ""},
		{"validators", exitHeld, "live elsewhere"},
		{"validators --json --wait 1ms", exitBroken, "active_ongoing"},
	} {
		var out strings.Builder
		if got := run(ctx, &out, append(strings.Fields(step.args), "--chain", address)...); got != step.code || !strings.Contains(out.String(), step.says) {
			t.Errorf("%s: exit %d: %s", step.args, got, &out)
		}
	}
	if stop(); <-code != exitHeld {
		t.Error("the chain did not end well")
	}
}

func TestNumbersAreDecimal(t *testing.T) {
	root := newCommand()
	soak, _, err := root.Find([]string{"soak"})
	if err != nil {
		t.Fatal(err)
	}
	if err := soak.ParseFlags([]string{"--from", "010"}); err != nil || soak.Flag("from").Value.String() != "10" {
		t.Errorf("010 is read as %v: %v", soak.Flag("from").Value, err)
	}
	if soak.ParseFlags([]string{"--seeds", "0x10"}) == nil {
		t.Error("0x10 is taken")
	}
}
