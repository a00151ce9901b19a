package record

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
)

// PartialsDir is the record's folder for the partials that each operator received.
const PartialsDir = "partials"

var partialsName = regexp.MustCompile(`^([0-9]+).*\.jsonl$`)

// CreatePartials starts an unbuffered file for the partials that one process of an operator receives.
// A restart or a twin gets a new one (7.jsonl, 7-2.jsonl, ...), so that a torn line stays the last of its file.
func CreatePartials(dir string, receiver uint32) (*Appender[Partial], error) {
	return createForProcess[Partial](filepath.Join(dir, PartialsDir), receiver)
}

// CreateUses is CreatePartials for the leanXMSS partials that one process releases.
func CreateUses(dir string, sender uint32) (*Appender[Use], error) {
	return createForProcess[Use](filepath.Join(dir, UsesDir), sender)
}

func createForProcess[T any](folder string, operator uint32) (*Appender[T], error) {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%d.jsonl", operator)
	for life := 2; ; life++ {
		a, err := newAppender[T](filepath.Join(folder, name), os.O_EXCL, 0)
		if !errors.Is(err, fs.ErrExist) {
			return a, err
		}
		name = fmt.Sprintf("%d-%d.jsonl", operator, life)
	}
}

// PartialsFile holds the partials that one process of an operator received.
type PartialsFile struct {
	Receiver uint32
	Path     string
}

// PartialsFiles lists a record's files of partials, of which there may be none.
func PartialsFiles(dir string) ([]PartialsFile, error) {
	return filesOfProcesses(filepath.Join(dir, PartialsDir))
}

// EachUse streams the uses of all processes to visit, and passes over a torn line.
func EachUse(dir string, visit func(Use)) error {
	_, err := eachOfProcesses(filepath.Join(dir, UsesDir), func(_ uint32, u Use) { visit(u) })
	return err
}

func eachOfProcesses[T any](folder string, visit func(uint32, T)) (hasFiles bool, _ error) {
	files, err := filesOfProcesses(folder)
	for _, f := range files {
		err = errors.Join(err, eachLine(f.Path, true, func(line T) { visit(f.Receiver, line) }))
	}
	return len(files) > 0, err
}

func filesOfProcesses(folder string) ([]PartialsFile, error) {
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var files []PartialsFile
	for _, entry := range entries {
		match := partialsName.FindStringSubmatch(entry.Name())
		if match == nil {
			continue
		}
		path := filepath.Join(folder, entry.Name())
		receiver, err := strconv.ParseUint(match[1], 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%s is not named after an operator: %w", path, err)
		}
		files = append(files, PartialsFile{uint32(receiver), path})
	}
	return files, nil
}

// Each streams the file's partials to visit, and passes over a line that a kill or a power cut tore.
func (f PartialsFile) Each(visit func(Partial)) error { return eachLine(f.Path, true, visit) }
