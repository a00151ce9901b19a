package cli

import (
	"errors"
	"io"
	"testing"

	"github.com/spf13/cobra"
)

func TestACommandWhoseWordsAreLostFails(t *testing.T) {
	reader, closed := io.Pipe()
	_ = reader.Close()
	cmd := &cobra.Command{RunE: func(cmd *cobra.Command, _ []string) error {
		Table(cmd, []string{"a\tb"})
		return nil
	}}
	cmd.SetOut(closed)
	if err := Execute(t.Context(), cmd, []string{}); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %v", err)
	}
}
