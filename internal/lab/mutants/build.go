package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
)

// build is the source tree with some files replaced, and the programs made of it.
// The tree itself never changes: the replacements reach the compiler through `go build -overlay`.
type build struct {
	dir     string
	mutants []*mutant
}

// plan returns the build that the woven mutants share, and a build for each of the others.
// With nothing planted, the shared build is the unmutated one.
func plan(dir string, mutants []*mutant) (shared *build, apart []*build, err error) {
	byFile := map[string][]*mutant{}
	for _, m := range mutants {
		if m.with == nil {
			byFile[m.file] = append(byFile[m.file], m)
			continue
		}
		own, err := newBuild(dir, []*mutant{m}, map[string]string{m.file: m.mutated, m.with.file: m.with.mutated})
		if err != nil {
			return nil, nil, err
		}
		apart = append(apart, own)
	}
	files := map[string]string{plantedFile: plantedSource}
	for file, its := range byFile {
		absolute, err := filepath.Abs(file)
		if err != nil {
			return nil, nil, err
		}
		var others []*mutant
		if files[file], others, err = weave(absolute, its); err != nil {
			return nil, nil, err
		}
		for _, m := range others {
			own, err := newBuild(dir, []*mutant{m}, map[string]string{file: m.mutated})
			if err != nil {
				return nil, nil, err
			}
			apart = append(apart, own)
		}
	}
	shared, err = newBuild(dir, mutants, files)
	return shared, apart, err
}

func newBuild(parent string, mutants []*mutant, files map[string]string) (*build, error) {
	dir, err := os.MkdirTemp(parent, "")
	if err != nil {
		return nil, err
	}
	replace := map[string]string{}
	for file, text := range files {
		replace[file] = filepath.Join(dir, fmt.Sprint(len(replace), "-", path.Base(file)))
		if err := os.WriteFile(replace[file], []byte(text), 0o600); err != nil {
			return nil, err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return nil, err
	}
	return &build{dir, mutants}, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600)
}

// compile compiles only the packages that the mutants change.
func (b *build) compile() error {
	var packages []string
	for _, m := range b.mutants {
		packages = append(packages, "./"+path.Dir(m.file))
	}
	return b.goCommand([]string{"build"}, packages)
}

// link makes the programs and the tests that must catch the mutants.
func (b *build) link() error {
	var programs, tests []string
	for _, m := range b.mutants {
		tests = append(tests, m.testPackages()...)
		if m.simulated() {
			programs = append(programs, "./cmd/devnet")
		}
		if m.scenario != "" {
			programs = append(programs, "./cmd/splitkey")
		}
	}
	if err := b.goCommand([]string{"test", "-c", "-vet=off", "-ldflags=-s", "-o", b.dir + "/"}, tests); err != nil {
		return err
	}
	return b.goCommand([]string{"build", "-ldflags=-s", "-o", b.dir + "/"}, programs)
}

func (b *build) goCommand(arguments, packages []string) error {
	if len(packages) == 0 {
		return nil
	}
	slices.Sort(packages)
	arguments = slices.Concat(arguments, []string{"-overlay", filepath.Join(b.dir, "overlay.json")}, slices.Compact(packages))
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("it does not build: %w\n%s", err, output)
	}
	return nil
}

// subject is a build with one mutant planted, or with none.
type subject struct {
	*build
	planted string
}

func (s subject) command(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.dir, program), arguments...)
	command.Env = append(os.Environ(), plantedVariable+"="+s.planted, "RAPID_SEED=1", "RAPID_NOFAILFILE=1", "TMPDIR="+s.dir)
	return command
}

// test runs one test of a package as `go test` would, on so many cores.
func (s subject) test(pkg, name string, cores int, arguments ...string) *exec.Cmd {
	command := s.command(path.Base(pkg)+".test", append([]string{"-test.paniconexit0", "-test.run=^" + name + "$"}, arguments...)...)
	command.Dir = pkg
	command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", cores))
	return command
}
