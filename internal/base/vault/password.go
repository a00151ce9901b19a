package vault

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/typed"
)

const (
	shortestPassword = 12 // characters, of a new one
	longestPassword  = 1024
)

// ErrNoTerminal says that no password file was named, and that there is nobody to ask.
var ErrNoTerminal = errors.New("there is no terminal to ask for it")

// Password unlocks a file. Neither fmt nor slog will show it.
type Password struct {
	// A pointer, so that fmt prints an address where it cannot call Format: under an unexported field.
	text *string
	// verbatim is its file's bytes less one line ending. It is nil for a password from no file.
	verbatim *string
}

// PasswordOf wraps a text.
func PasswordOf(text string) Password { return Password{text: &text} }

// Plaintext returns the password, for a key derivation.
func (p Password) Plaintext() []byte {
	if p.text == nil {
		return nil
	}
	return []byte(*p.text)
}

// Spellings returns the byte strings that may have locked a file under this password, the likeliest first.
// Other programs, and earlier releases, take a password file's byte order mark or its UTF-16 for part of the password.
// Spaces at its end are easily saved by mistake, and cannot be seen.
func (p Password) Spellings() (spellings [][]byte) {
	text := string(p.Plaintext())
	texts := []string{text, strings.TrimRightFunc(text, unicode.IsSpace), "\ufeff" + text}
	if p.verbatim != nil {
		texts = append(texts, *p.verbatim)
	}
	for i, spelling := range texts {
		if slices.Index(texts, spelling) == i {
			spellings = append(spellings, []byte(spelling))
		}
	}
	return spellings
}

// Export returns all that ImportPassword needs to make the same password in another process.
func (p Password) Export() [][]byte {
	if p.verbatim == nil {
		return [][]byte{p.Plaintext()}
	}
	return [][]byte{p.Plaintext(), []byte(*p.verbatim)}
}

// ImportPassword undoes Export.
func ImportPassword(exported [][]byte) (p Password) {
	if len(exported) > 0 {
		p.text = new(string(exported[0]))
	}
	if len(exported) > 1 {
		p.verbatim = new(string(exported[1]))
	}
	return p
}

// Format hides the password from every verb of fmt.
func (Password) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[password]") }

// LogValue hides the password from slog.
func (p Password) LogValue() slog.Value { return slog.StringValue(fmt.Sprint(p)) }

// ReadPassword reads a private file or a pipe, as text and less the line endings at its end.
// With no path it asks at the terminal.
// What names the password in the question and in errors. A pipe can be read once, so call it after any restart of the program.
func ReadPassword(path, what string) (p Password, err error) {
	if path == "" {
		p, err = ask("Type the " + what + ": ")
	} else {
		p, err = readFileOrPipe(path)
	}
	if err != nil {
		return p, fmt.Errorf("the %s: %w", what, err)
	}
	return p, nil
}

// ChoosePassword is ReadPassword for a new one: it must be long enough, and a person types it twice.
func ChoosePassword(path, what string) (Password, error) {
	if path == "" {
		return chooseByAsking(ask, what)
	}
	p, err := ReadPassword(path, "new "+what)
	if err != nil {
		return Password{}, err
	}
	if p.isShort() {
		return Password{}, fmt.Errorf("the new %s is too short: use %d characters or more", what, shortestPassword)
	}
	return p, nil
}

func (p Password) isShort() bool { return utf8.RuneCount(p.Plaintext()) < shortestPassword }

// chooseByAsking asks again after each slip, since the person may have answered many questions before this one.
func chooseByAsking(ask func(question string) (Password, error), what string) (Password, error) {
	question := fmt.Sprintf("Type the new %s (%d characters or more): ", what, shortestPassword)
	complaint := ""
	for {
		p, err := ask(complaint + question)
		if err != nil {
			return Password{}, fmt.Errorf("the new %s: %w", what, err)
		}
		if p.isShort() {
			complaint = "That is too short.\n"
			continue
		}
		again, err := ask("Type it again: ")
		if err != nil {
			return Password{}, fmt.Errorf("the new %s: %w", what, err)
		}
		if bytes.Equal(again.Plaintext(), p.Plaintext()) {
			return p, nil
		}
		complaint = "The two passwords differ.\n"
	}
}

var errInterrupted = errors.New("interrupted")

// readFileOrPipe gives up on a pipe at a signal. Nobody may ever write to it, and the caller may be catching signals.
func readFileOrPipe(path string) (Password, error) {
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() {
		return readPasswordFile(path)
	}
	interrupt := make(chan os.Signal, 1)
	signal.Notify(interrupt, syscall.SIGINT, syscall.SIGTERM)
	defer signal.Stop(interrupt)
	var p Password
	read := make(chan error, 1)
	go func() {
		var err error
		p, err = readPasswordFile(path)
		read <- err
	}()
	select {
	case err := <-read:
		return p, err
	case <-interrupt:
		return Password{}, fmt.Errorf("%w while we waited for somebody to write to %s", errInterrupted, path)
	}
}

// readPasswordFile names only a file that exists: somebody may have given the password in place of its path.
func readPasswordFile(path string) (Password, error) {
	f, err := os.Open(path)
	if err != nil {
		return Password{}, fmt.Errorf("its file cannot be opened: %w", errors.Unwrap(err))
	}
	defer f.Close() //nolint:errcheck // only read
	if disk.Exposed(path) {
		return Password{}, fmt.Errorf("%s: %w", path, ErrExposed)
	}
	text, err := io.ReadAll(io.LimitReader(f, longestPassword+1))
	if err != nil {
		return Password{}, err
	}
	if len(text) > longestPassword {
		return Password{}, fmt.Errorf("%s holds over %d bytes, so it is no password file", path, longestPassword)
	}
	p := PasswordOf(strings.TrimRight(string(typed.Text(text)), "\r\n"))
	p.verbatim = new(strings.TrimSuffix(strings.TrimSuffix(string(text), "\n"), "\r"))
	return p, nil
}

func ask(question string) (Password, error) {
	terminal := int(os.Stdin.Fd())
	state, err := term.GetState(terminal)
	if err != nil {
		return Password{}, ErrNoTerminal
	}
	// Dying of an interrupt would leave the terminal without its echo.
	interrupt := make(chan os.Signal, 1)
	signal.Notify(interrupt, syscall.SIGINT, syscall.SIGTERM)
	defer signal.Stop(interrupt)

	fmt.Fprint(os.Stderr, question)
	defer fmt.Fprintln(os.Stderr)
	var text []byte
	typed := make(chan error, 1)
	go func() {
		var err error
		text, err = term.ReadPassword(terminal)
		typed <- err
	}()
	select {
	case err := <-typed:
		return PasswordOf(string(text)), err
	case <-interrupt:
		return Password{}, errors.Join(errInterrupted, term.Restore(terminal, state))
	}
}
