package keeper

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
)

// Protocol is the version of all that a keeper and its workers share.
const Protocol = "1"

// protocolVariable tells a program that it is a worker, and its keeper's Protocol.
const protocolVariable = "_SPLITKEY_KEEPER"

// programVariable tells a worker where its keeper takes the next worker from.
const programVariable = "_SPLITKEY_PROGRAM"

// exitToRestart is the code with which a worker asks for its successor.
const exitToRestart = 75

// The files that a worker inherits, after the three standard ones.
const (
	lineFD = 3 + iota
	pageFD
	alarmFD
	lockFD // so that the folder stays locked until both processes have ended
)

// The kinds of message. A reader ignores any other.
const (
	askLook     = "look"
	askPassword = "password"
	tellServing = "serving" // the worker has opened its folder
	orderStop   = "stop"
	orderReload = "reload"
)

// message is a request, an answer with the request's kind and number, or an order.
type message struct {
	Kind     string   `json:"kind"`
	Number   uint64   `json:"number,omitempty"`
	Path     string   `json:"path,omitempty"` // the password file that the settings name
	Era      uint64   `json:"era,omitempty"`
	Password [][]byte `json:"password,omitempty"`
	Error    string   `json:"error,omitempty"`
}

// line is one end of the socket between a keeper and a worker.
type line struct {
	conn    net.Conn
	sending sync.Mutex
}

// newLine returns the keeper's end of a new line, and the file of the worker's.
func newLine() (*line, *os.File, error) {
	syscall.ForkLock.RLock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fds[0])
		syscall.CloseOnExec(fds[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	theirs := os.NewFile(uintptr(fds[1]), "the worker's line")
	ours, err := openLine(uintptr(fds[0]))
	if err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return ours, theirs, nil
}

func openLine(fd uintptr) (*line, error) {
	file := os.NewFile(fd, "the keeper's line")
	conn, err := net.FileConn(file)
	return &line{conn: conn}, errors.Join(err, file.Close())
}

// send drops a message if the other process has ended. receive then ends too.
func (l *line) send(m message) {
	l.sending.Lock()
	defer l.sending.Unlock()
	_ = json.NewEncoder(l.conn).Encode(m)
}

// receive yields each message until the other process has ended.
func (l *line) receive(yield func(message) bool) {
	for decoder := json.NewDecoder(l.conn); ; {
		var m message
		if decoder.Decode(&m) != nil || !yield(m) {
			return
		}
	}
}
