package monitor

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/forwarder"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/web"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/node/absences"
)

// Operator is what the service speaks for.
type Operator interface {
	Observe() Snapshot
	Upcoming(context.Context) (engine.Upcoming, error)
	Absences() *absences.Book
	Vouch(ctx context.Context) error
	Reload(context.Context) (Reloaded, error)
	Restart(context.Context) error
	CheckReach(context.Context) forwarder.Reach
}

// portLimits are tight, since the port has no password and belongs to the process that signs. No request has a body.
var portLimits = web.Limits{Strangers: 64, HeaderBytes: 16 << 10, Read: 10 * time.Second, Write: 10 * time.Second}

// Server is the running service.
type Server struct {
	over        sockets.Network
	contactFile string
	token       string
	routes      http.Handler
	http        *http.Server
	handler     atomic.Pointer[http.Handler] // the routes, behind the check of the host's name

	// These belong to the caller of Move.
	address  string
	listener net.Listener
}

// Serve listens on address until it is closed, and writes how to reach it to contactFile.
// It answers requests for an IP address, for localhost, for the name in address, and for the names in hosts.
func Serve(over sockets.Network, address string, hosts []string, contactFile string, op Operator) (*Server, error) {
	s := &Server{over: over, contactFile: contactFile, token: rand.Text()}
	mux := routes(op)
	mux.Handle("POST "+vouchPath, s.command(func(r *http.Request) (any, error) { return nil, op.Vouch(r.Context()) }))
	mux.Handle("POST "+reloadPath, s.command(func(r *http.Request) (any, error) { return op.Reload(r.Context()) }))
	mux.Handle("POST "+restartPath, s.command(func(r *http.Request) (any, error) { return nil, op.Restart(r.Context()) }))
	mux.Handle("POST "+canStopPath, s.command(func(r *http.Request) (any, error) {
		absence, err := absenceIn(r)
		if err != nil {
			return nil, err
		}
		return reserveStop(r.Context(), op, absence)
	}, "for"))
	mux.Handle("DELETE "+canStopPath, s.command(func(*http.Request) (any, error) {
		return nil, op.Absences().Release()
	}))

	mux.Handle("POST "+reachPath, unhurried(s.command(func(r *http.Request) (any, error) {
		return op.CheckReach(r.Context()), nil
	})))
	s.routes = mux
	s.http = web.NewServer(portLimits, http.HandlerFunc(s.serve))
	s.answerTo(address, hosts)
	if err := s.listen(address); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) { (*s.handler.Load()).ServeHTTP(w, r) }

// command serves a request that changes something, and so needs the token.
func (s *Server) command(do func(*http.Request) (answer any, err error), parameters ...string) http.HandlerFunc {
	return web.Takes(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.token)) != 1 {
			http.Error(w, "wrong token", http.StatusUnauthorized)
			return
		}
		web.Welcome(r)
		answer, err := do(r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		} else if answer != nil {
			web.Reply(w, answer)
		}
	}, parameters...)
}

// unhurried is for a request that waits for other operators.
func unhurried(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		deadline := time.Now().Add(time.Minute)
		_ = errors.Join(control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline)) // else the usual ones hold
		next(w, r)
	}
}

func (s *Server) answerTo(address string, hosts []string) {
	handler := web.OnlyForHosts(append([]string{address}, hosts...), "add the name to its status_hosts", s.routes)
	s.handler.Store(&handler)
}

func (s *Server) listen(address string) error {
	listener, err := s.over.Listen(address)
	if err != nil {
		return fmt.Errorf("cannot serve the status: %w; choose another status_listen", err)
	}
	c := contact{URL: "http://" + listener.Addr().String(), Token: s.token}
	if err := c.save(s.contactFile); err != nil {
		return errors.Join(err, listener.Close())
	}
	s.address = address
	s.accept(listener)
	return nil
}

func (s *Server) accept(listener net.Listener) {
	s.listener = listener
	go func() { _ = s.http.Serve(listener) }() // ends only when the listener is closed
}

// Move has the service listen on another address, and answer to other names. Requests that are under way go on.
// If the new address cannot be had, the service goes back to the old one. Move serves one caller at a time.
func (s *Server) Move(address string, hosts []string) error {
	if address != s.address {
		// The old listener goes first, since the new one may want the same port on more interfaces.
		formerPort := s.listener.Addr().String()
		_ = s.listener.Close() // it is of no more use either way
		if err := s.listen(address); err != nil {
			// The way back saves nothing, since the disk may be full. The contact file still has that port.
			listener, lost := s.over.Listen(formerPort)
			if lost != nil {
				s.address = "" // so that any later Move listens again
				return errors.Join(err, fmt.Errorf("the status is no longer served: %w; reload by SIGHUP", lost))
			}
			s.accept(listener)
			return err
		}
	}
	s.answerTo(address, hosts)
	return nil
}

// Close ends the service, and its connections.
func (s *Server) Close() error {
	err := s.http.Close()
	if errors.Is(err, net.ErrClosed) {
		return nil // Move has closed that listener
	}
	return err
}

// save replaces the file whole, so that a reader never sees half of it. It need not survive a power cut.
func (c contact) save(path string) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	folder, err := disk.OS(filepath.Dir(path))
	if err != nil {
		return err
	}
	file, err := folder.Create(filepath.Base(path) + ".new")
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = os.Rename(path+".new", path)
	}
	return errors.Join(err, file.Close())
}
