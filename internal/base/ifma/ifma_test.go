package ifma

// Package tbls compares every result with blst's.

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func read(t *testing.T, name string) string {
	text, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// runGo keeps the two outputs apart, since the Go tool reports its downloads on the second.
func runGo(t *testing.T, environment string, args ...string) (stdout, stderr string, err error) {
	var out, said strings.Builder
	command := exec.CommandContext(t.Context(), "go", args...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), strings.Fields(environment)...), &out, &said
	if err = command.Run(); err != nil {
		err = fmt.Errorf("go %s: %w\n%s", strings.Join(args, " "), err, &said)
	}
	return out.String(), said.String(), err
}

func TestTheKernelsAreWhatTheGeneratorPrints(t *testing.T) {
	tier.Toolchain(t)
	printed, _, err := runGo(t, "", "run", "generate.go")
	if err != nil {
		t.Fatal(err)
	}
	if printed != read(t, "kernels_amd64.s") {
		t.Error("run `go generate` here")
	}
}

// harmless matches each instruction that cannot bring a field element to a general register, a flag or an address.
// General registers get only arguments, and the pointers in dot's list.
var harmless = regexp.MustCompile(`^\t(` +
	`V(MOVDQU64|PBROADCASTQ|PMADD52[LH]UQ|PMULLQ|PADDQ|PSUBQ|PANDQ|PORQ|PXORQ|PTERNLOGQ|PS(RA|RL|LL)Q|PERMT2Q)(\.BCST)? ` +
	`(\$\w+|\d*\([A-D]X\)|\d*\(DI\)|\w+<>[+\d]*\(SB\)|R\d+|Z\d+)(, Z\d+)+` +
	`|VMOVDQU64 Z\d+, \d+\(D[IX]\)` +
	`|MOVQ (\w+\+\d+\(FP\)|SI|CX|[08]\(R8\)), ([A-C]X|[DS]I|R\d+)` +
	`|LEAQ 63\(SP\), DX|ANDQ \$-64, DX|ADDQ \$16, R8|DECQ R9|JNZ \w+|VZEROUPPER|RET)\n`)

func TestNoKernelBranchesOrIndexesOnAValue(t *testing.T) {
	for line := range strings.Lines(read(t, "kernels_amd64.s")) {
		if line[0] == '\t' && !harmless.MatchString(line) {
			t.Errorf("this may leak: %s", line)
		}
	}
	for _, planted := range []string{
		"VMOVQ X0, AX", "MOVQ 0(CX), AX", "VPTESTMQ Z0, Z0, K1", "VMOVDQU64 0(AX), K1, Z0", "VPGATHERQQ (AX)(Z16*8), K1, Z0",
	} {
		if harmless.MatchString("\t" + planted + "\n") {
			t.Errorf("%s would pass", planted)
		}
	}
}

func TestTheChoiceOfAnEntryOnlyShiftsAndMasks(t *testing.T) {
	tier.Toolchain(t)
	// A new -D forces a compile. The build cache may hold the package without its listing.
	_, listing, err := runGo(t, "GOARCH=amd64", "build", "-gcflags=-S -D="+t.TempDir(), ".")
	if err != nil {
		t.Fatal(err)
	}
	_, listing, _ = strings.Cut(listing, "ifma.choose STEXT")
	listing, _, _ = strings.Cut(listing, " STEXT")
	instructions := regexp.MustCompile(`(?m)\.go:\d+\)\t(.*)$`).FindAllStringSubmatch(listing, -1)
	plain := regexp.MustCompile(`^((TEXT|FUNCDATA|PCDATA|RET).*|(MOV|SHR|SAR|SHL|AND|OR|XOR|NEG|XCHG)[LQ]\t[^(]*|NOP)$`)
	for _, instruction := range instructions {
		if !plain.MatchString(instruction[1]) {
			t.Errorf("this may leak: %s", instruction[1])
		}
	}
	if len(instructions) < 2*Teeth {
		t.Errorf("found only %d instructions", len(instructions))
	}
}

// The formulas run as a program of their own, on stand-ins for the kernels.
func TestNoValueCanOverflow(t *testing.T) {
	tier.Toolchain(t)
	follow := func(old, planted string) (string, error) {
		changes := strings.NewReplacer("package ifma", "package main", "&factors[0]", "factors", old, planted)
		dir, args := t.TempDir(), []string{"run"}
		for _, name := range strings.Fields("field.go curve.go comb.go pairing.go testdata/bounds.go.txt") {
			args = append(args, filepath.Join(dir, strings.TrimSuffix(filepath.Base(name), ".txt")))
			if err := os.WriteFile(args[len(args)-1], []byte(changes.Replace(read(t, name))), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		_, said, err := runGo(t, "", args...) // println and panic both write there
		return said, err
	}
	if said, err := follow("u, 216)", "u, 216)"); err != nil || !strings.Contains(said, "all bounds hold") {
		t.Error(said, err)
	}
	if said, err := follow("u, 216)", "u, 215)"); err == nil || !strings.Contains(said, "a bound does not hold") {
		t.Errorf("with too little room planted: %s", said)
	}
}
