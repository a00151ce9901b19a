package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
)

const (
	jsonFlag = "json"
	// returnsPrefix begins the name of a command's annotation for each type that it returns.
	returnsPrefix = "returns "
)

// Returns declares that a command's result, which --json prints, is a T. A command whose flags choose between
// several results declares each.
func Returns[T any](cmd *cobra.Command) {
	if cmd.Annotations == nil {
		cmd.Annotations = map[string]string{}
	}
	cmd.Annotations[returnsPrefix+reflect.TypeFor[T]().String()] = ""
}

// DeclaresResult reports whether Returns was called for a command.
func DeclaresResult(cmd *cobra.Command) bool {
	for name := range cmd.Annotations {
		if strings.HasPrefix(name, returnsPrefix) {
			return true
		}
	}
	return false
}

// List is a slice that is [] in JSON when it is empty, and never null.
type List[T any] []T

// MarshalJSON implements json.Marshaler.
func (l List[T]) MarshalJSON() ([]byte, error) { return json.Marshal(append([]T{}, l...)) }

// execution is what Execute knows of the command that runs.
type execution struct {
	began   bool // the command line was accepted
	result  any
	settled bool // ReturnNow has had the last word
	printed bool
	unread  []string              // what the command could not find out
	unsaid  atomic.Pointer[error] // why some words did not reach the standard output
}

type executionKey struct{}

// executionOf returns a blank execution for a command that Execute has not started.
func executionOf(cmd *cobra.Command) *execution {
	if ctx := cmd.Context(); ctx != nil {
		if e, has := ctx.Value(executionKey{}).(*execution); has {
			return e
		}
	}
	return new(execution)
}

// Return sets a command's result, in place of any earlier one. With --json, Execute prints it when the command ends,
// also if the command fails. A pointer's target may change until then.
func Return(cmd *cobra.Command, result any) {
	if e := executionOf(cmd); !e.settled {
		e.result = result
	}
}

// ReturnNow is Return for a command that goes on running. With --json, it prints the result at once.
// Later results are dropped.
func ReturnNow(cmd *cobra.Command, result any) error {
	e := executionOf(cmd)
	Return(cmd, result)
	e.settled = true
	if !AsJSON(cmd) || e.printed {
		return nil
	}
	e.printed = true
	return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
}

// Show is Return for a result that is also printed in words, unless --json is given.
func Show[T any](cmd *cobra.Command, result T, inWords func(*cobra.Command, T)) {
	Return(cmd, result)
	if !AsJSON(cmd) {
		inWords(cmd, result)
	}
}

// AsJSON reports whether --json is given.
func AsJSON(cmd *cobra.Command) bool {
	given, _ := cmd.Flags().GetBool(jsonFlag) // false for a command that is under no Root
	return given
}

// DropJSON undoes --json, for a child process that shares its parent's command line and standard output.
func DropJSON(cmd *cobra.Command) { _ = cmd.Flags().Set(jsonFlag, "false") }

// Words returns where text for a person goes. With --json, the standard output is the document's alone.
func Words(cmd *cobra.Command) io.Writer {
	if AsJSON(cmd) {
		return cmd.ErrOrStderr()
	}
	return watchedOutput{cmd.OutOrStdout(), executionOf(cmd)}
}

// watchedOutput notes a failure, so that a listing that a full disk has cut off does not pass for whole.
type watchedOutput struct {
	to io.Writer
	of *execution
}

func (w watchedOutput) Write(text []byte) (int, error) {
	n, err := w.to.Write(text)
	if err != nil {
		w.of.unsaid.Store(new(err))
	}
	return n, err
}

// Execute runs a command line. With --json, it prints one document: the result, the error, or both.
// A command that succeeds without a result of a declared type fails, even without --json, so that every test sees it.
func Execute(ctx context.Context, root *cobra.Command, args []string) error {
	e := new(execution)
	e.watch(root)
	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(context.WithValue(ctx, executionKey{}, e))
	if err != nil && !e.began {
		err = Usage.Wrap(err)
	}
	if unsaid := e.unsaid.Load(); err == nil && unsaid != nil {
		err = fmt.Errorf("the command has done its work, but not all of its output was written: %w", *unsaid)
	}
	// A command line that was refused may not have been read as far as --json.
	asJSON := AsJSON(cmd) || !e.began && (slices.Contains(args, "--json") || slices.Contains(args, "--json=true"))
	if asJSON && (e.began || err != nil) {
		if failed := e.print(cmd, err, args); failed != nil {
			return errors.Join(err, fmt.Errorf("cannot print the result: %w", failed))
		}
	}
	return err
}

// watch has each command under cmd note that it began, and check its result.
func (e *execution) watch(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		e.watch(sub)
	}
	run := cmd.RunE
	if run == nil {
		return
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		e.began = true
		if err := run(cmd, args); err != nil || !DeclaresResult(cmd) {
			return err
		}
		name := strings.TrimPrefix(fmt.Sprintf("%T", e.result), "*")
		if _, declared := cmd.Annotations[returnsPrefix+name]; !declared {
			return fmt.Errorf("the command succeeded, but by a fault of this program its result is a %s", name)
		}
		return nil
	}
}

// print writes the document. An error becomes the field "error" of the result, or of an empty object.
// If the result is a list, or is out already, the error's document goes to the standard error.
func (e *execution) print(cmd *cobra.Command, failure error, args []string) error {
	document := []byte("{}")
	if e.result != nil {
		var err error
		if document, err = json.Marshal(e.result); err != nil {
			return err
		}
	}
	var additions []any
	if len(e.unread) > 0 {
		additions = append(additions, map[string][]string{"unread": e.unread})
	}
	if failure != nil {
		additions = append(additions, describeFailure(failure, args))
	}
	for _, addition := range additions {
		described, err := json.Marshal(addition)
		switch {
		case err != nil:
			return err
		case e.printed || document[0] == '[':
			cmd.PrintErrln(string(described))
		case bytes.HasPrefix(document, []byte(`{"`)):
			document = slices.Concat(document[:len(document)-1], []byte(","), described[1:])
		default:
			document = described
		}
	}
	if e.printed {
		return nil
	}
	_, err := cmd.OutOrStdout().Write(append(document, '\n'))
	return err
}

// NoteUnread adds a source that a command could not read to the field "unread" of its document.
func NoteUnread(cmd *cobra.Command, source string) {
	e := executionOf(cmd)
	e.unread = append(e.unread, source)
}
