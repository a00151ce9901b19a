package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/typed"
)

// confirmTries is how often a person may mistype a confirmation.
const confirmTries = 3

// Confirm has a person type a phrase, in any case. Only "no" refuses at once, since a slip should lose no work.
func Confirm(cmd *cobra.Command, action, phrase string) error {
	cmd.PrintErrf("To %s, type %q: ", action, phrase)
	for try := 1; ; try++ {
		answer, err := readAnswer(cmd)
		if strings.EqualFold(answer, phrase) {
			return nil
		}
		refused := strings.EqualFold(answer, "no") || strings.EqualFold(answer, "n")
		if refused || err != nil || try == confirmTries {
			return NotConfirmed.Errorf("not confirmed; nothing was changed")
		}
		cmd.PrintErrf("Type %q in full, or \"no\": ", phrase)
	}
}

// Question asks a person for a flag's value.
type Question struct {
	Flag, Text string
	// Check may be nil. It returns the value that an answer means, or why the answer will not do.
	Check func(answer string) (string, error)
}

// AskForFlags asks each question whose flag was not given. It asks again until the answer will do.
func AskForFlags(cmd *cobra.Command, questions []Question) error {
	for _, q := range questions {
		for !cmd.Flags().Changed(q.Flag) {
			cmd.PrintErrf("%s\n> ", q.Text)
			answer, err := readAnswer(cmd)
			if answer == "" && err != nil {
				return NotConfirmed.Errorf("no answer came, so nothing was changed; a script can give --%s", q.Flag)
			}
			if err := q.take(cmd, answer); err != nil {
				cmd.PrintErrf("That will not do: %v\n", err)
			}
		}
	}
	return nil
}

// take gives the answer to the question's flag.
func (q Question) take(cmd *cobra.Command, answer string) (err error) {
	if answer == "" {
		return errors.New("this question needs an answer; Ctrl-C gives up")
	}
	if q.Check != nil {
		answer, err = q.Check(answer)
		if err != nil {
			return err
		}
	}
	err = cmd.Flags().Set(q.Flag, answer)
	return cmp.Or(errors.Unwrap(err), err) // the outer error names a flag, which the person never typed
}

// readAnswer is readLine, and gives up when the command's context ends.
func readAnswer(cmd *cobra.Command) (string, error) {
	var answer string
	ctx, read := cmp.Or(cmd.Context(), context.Background()), make(chan error, 1)
	go func() {
		var err error
		answer, err = readLine(cmd.InOrStdin())
		read <- err
	}()
	select {
	case err := <-read:
		return answer, err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

// readLine reads a byte at a time, so that the answers to later questions stay in the input.
func readLine(input io.Reader) (string, error) {
	var line []byte
	next := make([]byte, 1)
	for {
		_, err := io.ReadFull(input, next)
		if err != nil || next[0] == '\n' {
			return strings.TrimSpace(string(typed.Text(line))), err
		}
		line = append(line, next[0])
	}
}
