package migrate

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/base/vault"
)

// Keystore is a keystore's file, and where its password is. With neither of the two, a person must be asked.
type Keystore struct {
	Path         string
	Contents     []byte
	PasswordFile string
	Password     *vault.Password // if Lighthouse's list of validators holds it
	BesideLean   string          // the folder that was named, if that has leanXMSS keystores too

	publicKey string // in hex with no 0x, if the file says
}

// FindKeystores reads the keystores that some paths name or hold, and finds each one's password among some others.
// Both kinds of path may be files, or folders as Lighthouse, Lodestar, Nimbus, Prysm and Teku lay them out.
func FindKeystores(paths, passwordPaths []string) (keystores []Keystore, _ error) {
	listed := map[string]definition{}
	for _, path := range paths {
		found, err := keystoresAt(path, listed)
		if err != nil {
			return nil, err
		}
		keystores = append(keystores, found...)
	}
	if err := applyDefinitions(keystores, listed); err != nil {
		return nil, err
	}
	return keystores, pairPasswords(keystores, passwordPaths)
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// filesIn returns the files under a folder, but for hidden ones. Kubernetes keeps a second copy of each file in those.
func filesIn(folder string) (paths []string, _ error) {
	err := fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		path := filepath.Join(folder, name)
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", folder, err)
		case name != "." && strings.HasPrefix(entry.Name(), ".") && entry.IsDir():
			return fs.SkipDir
		case entry.IsDir() || strings.HasPrefix(entry.Name(), "."):
		case isFolder(path):
			return fmt.Errorf("%s is a link to a folder, which is not searched: name the folders one by one", path)
		default:
			paths = append(paths, path)
		}
		return nil
	})
	return paths, err
}

func readKeystore(path string) (Keystore, error) {
	contents, err := typed.ReadFile(path)
	if err != nil {
		return Keystore{}, err
	}
	f, err := parseKeystore(contents)
	if err != nil && IsLeanKeystore(contents) {
		err = ErrLeanKeystore
	}
	if err != nil {
		return Keystore{Contents: contents}, fmt.Errorf("%s: %w", path, err)
	}
	return Keystore{Path: path, Contents: contents, publicKey: fmt.Sprintf("%x", []byte(f.Pubkey))}, nil
}

// keystoresAt adds to listed what it finds of Lighthouse's list.
func keystoresAt(path string, listed map[string]definition) (keystores []Keystore, _ error) {
	if !isFolder(path) {
		keystore, err := readKeystore(path)
		return []Keystore{keystore}, err
	}
	files, err := filesIn(path)
	if err != nil {
		return nil, err
	}
	var besideLean string
	for _, file := range files {
		switch name := strings.ToLower(filepath.Base(file)); {
		case name == definitionsFile:
			err = readDefinitions(file, listed)
		case filepath.Ext(name) == ".json" && name != "withdrawal-keystore.json":
			var keystore Keystore
			if keystore, err = readKeystore(file); err == nil {
				keystores = append(keystores, keystore)
			} else if IsLeanKeystore(keystore.Contents) {
				besideLean, err = path, nil
			} else if isOtherJSON(keystore.Contents) {
				err = nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
	for i := range keystores {
		keystores[i].BesideLean = besideLean
	}
	if len(keystores) == 0 && besideLean != "" {
		return nil, fmt.Errorf("%s holds only leanXMSS keystores, and no BLS keystore of a validator", path)
	}
	if len(keystores) == 0 {
		return nil, fmt.Errorf("%s holds no EIP-2335 keystore", path)
	}
	return keystores, nil
}

// ErrLeanKeystore refuses what newer deposit tools write beside each BLS keystore.
var ErrLeanKeystore = errors.New("it is a leanXMSS keystore: name the validator's BLS keystore")

// IsLeanKeystore reports whether a file is such a keystore.
func IsLeanKeystore(contents []byte) bool {
	var f struct{ Scheme string }
	return bytes.Contains(contents, []byte(`"scheme"`)) && json.Unmarshal(contents, &f) == nil && strings.EqualFold(f.Scheme, "leanxmss")
}

// AboutLeanKeystores says that a folder's are passed over.
func AboutLeanKeystores(folder string) string {
	return "The leanXMSS keystores in " + folder + " are passed over, with their companions: a pool makes its own keys for Izar. " +
		"If one of them is registered on the chain, whoever holds it signs for that validator from Izar on"
}

// isOtherJSON reports whether a file is sound and no keystore, as deposit data is. A broken file may have been one.
// Lighthouse's validator_key_cache.json is encrypted like a keystore, and lists the uuids of those that it repeats.
func isOtherJSON(contents []byte) bool {
	var f struct{ Crypto, UUIDs json.RawMessage }
	_ = json.Unmarshal(contents, &f) // a list has no such field
	return json.Valid(contents) && (f.Crypto == nil || f.UUIDs != nil)
}

// definitionsFile is Lighthouse's list of its validators.
const definitionsFile = "validator_definitions.yml"

type definition struct {
	Enabled      bool    `yaml:"enabled"`
	Type         string  `yaml:"type"`
	PublicKey    string  `yaml:"voting_public_key"`
	Password     *string `yaml:"voting_keystore_password"`
	PasswordFile string  `yaml:"voting_keystore_password_path"`
}

// readDefinitions never quotes the file, which may hold passwords.
func readDefinitions(path string, into map[string]definition) error {
	text, err := typed.ReadFile(path)
	if err != nil {
		return err
	}
	var definitions []definition
	if yaml.Unmarshal(text, &definitions) != nil {
		return fmt.Errorf("%s is not as Lighthouse writes it: name the keystores, and not their folder", path)
	}
	for _, d := range definitions {
		into[keyName(d.PublicKey)] = d
	}
	return nil
}

// applyDefinitions also refuses to leave out a key that Lighthouse runs from another folder. Its owner stops that client
// for good, and nobody would sign for the key.
func applyDefinitions(keystores []Keystore, listed map[string]definition) error {
	found := map[string]bool{}
	for i := range keystores {
		keystore := &keystores[i]
		d, isListed := listed[keystore.publicKey]
		if isListed && !d.Enabled {
			return fmt.Errorf("Lighthouse has disabled the key in %s, SO IT MAY RUN ELSEWHERE: "+ //nolint:staticcheck // a name
				"name the keystores that you mean, and not their folder", keystore.Path)
		}
		keystore.PasswordFile = d.PasswordFile
		if d.Password != nil {
			keystore.Password = new(vault.PasswordOf(*d.Password))
		}
		found[keystore.publicKey] = true
	}
	for _, key := range slices.Sorted(maps.Keys(listed)) {
		if d := listed[key]; d.Enabled && d.Type != "web3signer" && !found[key] {
			return fmt.Errorf("%s says that Lighthouse also runs the key 0x%.96s, whose keystore lies elsewhere: "+
				"name that too, or name the keystores that you mean and not their folder", definitionsFile, key)
		}
	}
	return nil
}

// keyName returns a public key, or a file's name, in the form in which two are compared.
func keyName(path string) string {
	name := strings.ToLower(filepath.Base(path))
	return strings.TrimPrefix(strings.TrimSuffix(strings.TrimSuffix(name, ".txt"), ".json"), "0x")
}

// pairPasswords gives each keystore the file that is named after its public key, or else after its file.
// If names settle nothing, one file serves all keystores, or as many files as keystores serve them in order.
// The passwords that a person names go before those in Lighthouse's list.
func pairPasswords(keystores []Keystore, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	byName, hasFolder := map[string][]string{}, false
	for _, path := range paths {
		files := []string{path}
		if isFolder(path) {
			var err error
			if files, err = filesIn(path); err != nil {
				return err
			}
			hasFolder = true
		}
		for _, file := range files {
			if !strings.EqualFold(filepath.Ext(file), ".json") { // Teku's two folders may be one
				byName[keyName(file)] = append(byName[keyName(file)], file)
			}
		}
	}
	for i := range keystores {
		keystore := &keystores[i]
		file := cmp.Or(closest(byName[keystore.publicKey], keystore.Path), closest(byName[keyName(keystore.Path)], keystore.Path))
		switch {
		case file != "":
		case !hasFolder && len(paths) == 1:
			file = paths[0]
		case !hasFolder && len(paths) == len(keystores):
			file = paths[i]
		case keystore.Password != nil:
			continue
		default:
			return fmt.Errorf("no password file is named 0x%s or %s.txt, for %s. Give one such file for each keystore, "+
				"or one file for all, or as many files as keystores in the same order",
				keystore.publicKey, strings.TrimSuffix(filepath.Base(keystore.Path), ".json"), keystore.Path)
		}
		keystore.PasswordFile, keystore.Password = file, nil
	}
	return nil
}

// closest chooses among password files of one name. Teku's lie in subfolders that are named like the keystores'.
func closest(files []string, keystore string) string {
	for _, file := range files {
		if len(files) == 1 || filepath.Base(filepath.Dir(file)) == filepath.Base(filepath.Dir(keystore)) {
			return file
		}
	}
	return ""
}
