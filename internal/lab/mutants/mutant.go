package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// mutant is one planted bug, as a file of mutants/ describes it. mutants/run.sh explains the fields.
type mutant struct {
	name, about string

	file     string
	old, new []string
	with     *mutant // is planted too, in another file; it may be nil

	pkg, test       string
	check, from     string
	scenario        string
	history, broken string
	leaving         bool

	original, mutated string // the text of file
}

// printFields follows a mutant's assignments in a shell. It ends each value with a zero byte, and each field with a one.
const printFields = `
for field in file old new package test check from scenario history broken leaving with; do
	values="$field[@]"
	printf '%s\0' "${!values}"
	printf '\1'
done`

// load reads the named mutants, or all if none is named, and applies each to the text of its file.
func load(names []string) ([]*mutant, error) {
	if len(names) == 0 {
		var err error
		if names, err = filepath.Glob("mutants/*.mutant"); err != nil || len(names) == 0 {
			return nil, errors.Join(errors.New("mutants/ has no mutants: run this at the top of the repository"), err)
		}
	}
	var mutants []*mutant
	var problems []error
	for _, name := range names {
		name = strings.TrimSuffix(filepath.Base(name), ".mutant")
		m, err := read(name)
		if err == nil {
			err = errors.Join(m.apply(), m.findJudge())
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", name, err))
			continue
		}
		mutants = append(mutants, m)
	}
	return mutants, errors.Join(problems...)
}

func read(name string) (*mutant, error) {
	text, err := os.ReadFile(filepath.Join("mutants", name+".mutant"))
	if err != nil {
		return nil, err
	}
	shell := exec.Command("bash", "-ec", string(text)+printFields)
	shell.Env = []string{} // a variable of the caller's must not pass for a field
	printed, err := shell.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, printed)
	}
	fields := strings.Split(string(printed), "\x00\x01")
	about, _, _ := strings.Cut(strings.TrimPrefix(string(text), "# "), "\n")
	m := &mutant{
		name: name, about: about,
		file: fields[0], old: strings.Split(fields[1], "\x00"), new: strings.Split(fields[2], "\x00"),
		pkg: fields[3], test: fields[4],
		check: fields[5], from: cmp.Or(fields[6], "1"), scenario: fields[7],
		history: fields[8], broken: fields[9], leaving: fields[10] != "",
	}
	if with := fields[11]; with != "" {
		if m.with, err = read(with); err != nil {
			return nil, err
		}
		if m.with.file == m.file || m.with.with != nil {
			return nil, fmt.Errorf("%s must change one file, and another than ours", with)
		}
		err = m.with.apply()
	}
	return m, err
}

func (m *mutant) apply() error {
	text, err := os.ReadFile(m.file)
	if err != nil {
		return err
	}
	if len(m.old) != len(m.new) {
		return fmt.Errorf("it has %d old texts and %d new ones", len(m.old), len(m.new))
	}
	m.original, m.mutated = string(text), string(text)
	for i, old := range m.old {
		if count := strings.Count(m.mutated, old); count != 1 {
			return fmt.Errorf("it no longer applies: %s has %q %d times, and must have it once", m.file, old, count)
		}
		m.mutated = strings.Replace(m.mutated, old, m.new[i], 1)
	}
	if m.mutated == m.original {
		return errors.New("it changes nothing")
	}
	return nil
}

// findJudge makes sure that the mutant names something to catch it, and that a test which it names exists.
func (m *mutant) findJudge() error {
	if m.test == "" {
		if m.check == "" && m.history == "" {
			return errors.New("it names no test, check or history")
		}
		return nil
	}
	files, err := filepath.Glob(filepath.Join(m.pkg, "*_test.go"))
	if err != nil {
		return err
	}
	declares := func(file string) bool {
		text, err := os.ReadFile(file)
		return err == nil && strings.Contains(string(text), "\nfunc "+m.test+"(")
	}
	if !slices.ContainsFunc(files, declares) {
		return fmt.Errorf("%s has no %s", m.pkg, m.test)
	}
	return nil
}

const historiesPackage = "./internal/lab/histories"

// simulated reports whether the simulation is what must catch the mutant.
func (m *mutant) simulated() bool { return m.test == "" && m.history == "" }

// testPackages returns the packages whose tests must catch the mutant.
func (m *mutant) testPackages() (packages []string) {
	if m.test != "" {
		packages = append(packages, m.pkg)
	}
	if m.history != "" {
		packages = append(packages, historiesPackage)
	}
	return packages
}
