package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
)

// Confirm has a person type a phrase.
func Confirm(cmd *cobra.Command, action, phrase string) error {
	cmd.PrintErrf("To %s, type %q: ", action, phrase)
	if typed, _ := readLine(cmd.InOrStdin()); typed != phrase {
		return errors.New("not confirmed; nothing was changed")
	}
	return nil
}

// Question asks a person for a flag's value.
type Question struct{ Flag, Text string }

// AskForFlags asks each question whose flag was not given. It asks again until the flag takes the answer.
func AskForFlags(cmd *cobra.Command, questions []Question) error {
	for _, q := range questions {
		for !cmd.Flags().Changed(q.Flag) {
			cmd.PrintErrf("%s\n> ", q.Text)
			answer, err := readLine(cmd.InOrStdin())
			if answer == "" && err != nil {
				return fmt.Errorf("no answer came, so nothing was changed; a script can give --%s", q.Flag)
			}
			if answer == "" {
				continue
			}
			if err := cmd.Flags().Set(q.Flag, answer); err != nil {
				cmd.PrintErrln(err)
			}
		}
	}
	return nil
}

// readLine reads a byte at a time, so that the answers to later questions stay in the input.
func readLine(input io.Reader) (string, error) {
	var line []byte
	next := make([]byte, 1)
	for {
		_, err := io.ReadFull(input, next)
		if err != nil || next[0] == '\n' {
			return strings.TrimSpace(string(line)), err
		}
		line = append(line, next[0])
	}
}
