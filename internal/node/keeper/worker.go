package keeper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
)

// ErrRestart is what a worker ends with, to have its keeper start the next one.
var ErrRestart = ExitError{exitToRestart}

// Worker is a process's tie to the keeper that has started it.
type Worker struct {
	Link
	// Stops gets a signal each time that the keeper is asked to stop, and Reloads for its SIGHUP.
	Stops, Reloads chan struct{}
	// Writes has the version in which this program writes each format, by the name that `version` prints.
	Writes map[string]int

	line    *line
	program string
	answers chan message

	asking sync.Mutex
	asked  uint64
}

// IsWorker reports whether a keeper has started this process.
func IsWorker() bool { return os.Getenv(protocolVariable) != "" }

// Attach takes up what a worker inherits. From then on the process ends as soon as its keeper has.
func Attach() (*Worker, error) {
	if theirs := os.Getenv(protocolVariable); theirs != Protocol {
		return nil, fmt.Errorf("the running keeper speaks version %s, and this build %s: stop the operator, and start it again",
			theirs, Protocol)
	}
	for fd := lineFD; fd <= lockFD; fd++ {
		syscall.CloseOnExec(fd)
	}
	l, err := openLine(lineFD)
	if err != nil {
		return nil, fmt.Errorf("%s is set, but no keeper has started this process: %w", protocolVariable, err)
	}
	memory := os.NewFile(pageFD, "the keeper's memory")
	page, err := mapPage(memory)
	if err = errors.Join(err, memory.Close()); err != nil {
		return nil, err
	}
	page.waiting.Store(0)
	w := &Worker{
		Stops: make(chan struct{}, 2), Reloads: make(chan struct{}, 1),
		line: l, program: os.Getenv(programVariable), answers: make(chan message, 1),
	}
	w.Link = Link{Page: page, Look: w.look, SetAlarm: alarmOf(alarmFD).set}
	go w.listen()
	return w, nil
}

func (w *Worker) listen() {
	for m := range w.line.receive {
		switch m.Kind {
		case orderStop:
			wait.Signal(w.Stops)
		case orderReload:
			wait.Signal(w.Reloads)
		case askLook, askPassword:
			select {
			case <-w.answers: // which came too late
			default:
			}
			w.answers <- m
		}
	}
	os.Exit(1) // whoever has killed the keeper takes the operator for stopped, and may start it elsewhere
}

func (w *Worker) ask(ctx context.Context, m message) (message, error) {
	w.asking.Lock()
	defer w.asking.Unlock()
	w.asked++
	m.Number = w.asked
	go w.line.send(m) // the line of a paused keeper fills up in the end
	for {
		select {
		case <-ctx.Done():
			return message{}, ctx.Err()
		case answer := <-w.answers:
			if answer.Number != m.Number {
				continue
			}
			if answer.Error != "" {
				return answer, errors.New(answer.Error)
			}
			return answer, nil
		}
	}
}

func (w *Worker) look(ctx context.Context) (era uint64, err error) {
	answer, err := w.ask(ctx, message{Kind: askLook})
	return answer.Era, err
}

// Password has the keeper read the vault's password, or give the one that it has read before.
func (w *Worker) Password(ctx context.Context, configured string) (vault.Password, error) {
	answer, err := w.ask(ctx, message{Kind: askPassword, Path: configured})
	return vault.ImportPassword(answer.Password), err
}

// Serving says that the folder has opened. A first worker that ends sooner is not replaced.
func (w *Worker) Serving() { w.line.send(message{Kind: tellServing}) }

var speaksOurProtocol = regexp.MustCompile(`(?m)^speaks: .*\bkeeper ` + Protocol + `\b`)

// keeperPatience is how long a restart waits for the keeper's answer.
const keeperPatience = 2 * time.Second

// CheckSuccessor fails unless the keeper answers, and the program file that it would now start can be its worker.
func (w *Worker) CheckSuccessor(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, keeperPatience)
	defer cancel()
	if _, err := w.ask(asking, message{Kind: askLook}); err != nil {
		return fmt.Errorf("the keeper does not answer, and would start no worker: if it is paused, run `kill -CONT %d`", os.Getppid())
	}
	cmd := exec.CommandContext(ctx, w.program, "version")
	cmd.Stdin = strings.NewReader("") // a container may lack /dev/null
	output, err := cmd.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s does not run: %w\n%s", w.program, err, strings.TrimSpace(string(output)))
	}
	if !speaksOurProtocol.Match(output) {
		return fmt.Errorf("%s cannot run under this keeper: stop the operator, and start it again", w.program)
	}
	if err := checkReads(string(output), w.Writes); err != nil {
		return fmt.Errorf("%s is older than this worker, and %w: put the newer program back", w.program, err)
	}
	return nil
}
