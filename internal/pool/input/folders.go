package input

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/keys/migrate"
)

// A folder of keystores also has their passwords. One that is a number must not be taken for an index, since that is
// printed, and sent to a beacon node.

var (
	passwordName = regexp.MustCompile(`(?i)^keystore[-_].*\.txt$|passw|secret|^(0x)?[0-9a-f]{96}(\.txt)?$`)

	errMayBePassword = errors.New("it may be a keystore's password, so no index is read from it: " +
		"name the keystores, or give the list another name in a folder that has none")
)

// ReadLists reads a list, or each list in a folder. It also says which files of a folder it has passed over, and why.
func ReadLists(path string) (all []Listed, passedOver []string, _ error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		all, err = ReadValidators(path)
		if err == nil && passwordName.MatchString(filepath.Base(path)) && !all[0].HasKey() {
			return nil, nil, fmt.Errorf("%s: %w", path, errMayBePassword)
		}
		return all, nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), ".") })
	keystores, lean := keystoresAmong(path, entries)
	var passwords, leanFiles int
	for _, entry := range entries {
		name, file := entry.Name(), filepath.Join(path, entry.Name())
		if lean[strings.TrimPrefix(strings.TrimPrefix(stem(name), "keystore"), "signing_protection")] {
			leanFiles++
			continue
		}
		if isPassword(file, keystores) {
			passwords++
			continue
		}
		listed, err := ReadValidators(file)
		if err == nil && len(keystores) > 0 && slices.ContainsFunc(listed, func(l Listed) bool { return !l.HasKey() }) {
			err = fmt.Errorf("%s: %w", file, errMayBePassword)
		}
		if err != nil {
			return nil, nil, err
		}
		all = append(all, listed...)
	}
	if len(all) == 0 {
		return nil, nil, fmt.Errorf("%s: %w", path, ErrNoValidators)
	}
	for i := range all {
		all[i].List = path
	}
	if passwords > 0 {
		passedOver = append(passedOver, fmt.Sprintf("Of the files in %s, %d are named like passwords, and are passed over", path, passwords))
	}
	if leanFiles > 0 {
		passedOver = append(passedOver, migrate.AboutLeanKeystores(path))
	}
	return all, passedOver, nil
}

func stem(name string) string { return strings.TrimSuffix(name, filepath.Ext(name)) }

// keystoresAmong returns the stems of the keystores' names, and what those of leanXMSS share with their companions.
func keystoresAmong(dir string, entries []os.DirEntry) (keystores, lean map[string]bool) {
	keystores, lean = map[string]bool{}, map[string]bool{}
	for _, entry := range entries {
		switch contents := readSmall(filepath.Join(dir, entry.Name())); {
		case migrate.IsLeanKeystore(contents):
			lean[strings.TrimPrefix(stem(entry.Name()), "keystore")] = true
			fallthrough
		case bytes.Contains(contents, []byte(`"crypto"`)):
			keystores[stem(entry.Name())] = true
		}
	}
	return keystores, lean
}

// isPassword is true for a single line in a file that is named after a keystore, or like a password and with no key.
func isPassword(path string, keystores map[string]bool) bool {
	name, text := filepath.Base(path), strings.TrimSpace(string(readSmall(path)))
	if text == "" || strings.ContainsAny(text, "\r\n") || strings.EqualFold(filepath.Ext(name), ".json") {
		return false
	}
	return keystores[stem(name)] || passwordName.MatchString(name) && !holdsKey(text)
}

// readSmall returns nil for a file that is too large for a keystore, or cannot be read. ReadValidators then says why.
func readSmall(path string) []byte {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > 64<<10 {
		return nil
	}
	contents, _ := typed.ReadFile(path)
	return contents
}
