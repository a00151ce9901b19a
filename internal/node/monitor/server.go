package monitor

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

// Operator is what the service speaks for.
type Operator interface {
	Observe() Snapshot
	Vouch(context.Context) error
}

// ErrUnplaced says that a vouching came too soon to count.
var ErrUnplaced = errors.New("nothing was changed, since no beacon node has confirmed the operator's clock since its start; see `splitkey status`, and vouch once that is mended")

// Serve listens on address until it is closed, and writes how to reach it to contactFile.
// It answers requests for an IP address, for localhost, for the name in address, and for the names in hosts.
func Serve(over sockets.Network, address string, hosts []string, contactFile string, op Operator) (io.Closer, error) {
	listener, err := over.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("cannot serve the status: %w; choose another status_listen", err)
	}
	c := contact{URL: "http://" + listener.Addr().String(), Token: rand.Text()}
	if err := c.save(contactFile); err != nil {
		return nil, errors.Join(err, listener.Close())
	}

	mux := routes(op)
	mux.HandleFunc("POST "+vouchPath, func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.Token)) != 1 {
			http.Error(w, "wrong token", http.StatusUnauthorized)
		} else if err := op.Vouch(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	})
	server := &http.Server{Handler: onlyForHosts(append([]string{address}, hosts...), mux), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // ends only when closed
	return server, nil
}

// save replaces the file whole, so that a reader never sees half of it. It need not survive a power cut.
func (c contact) save(path string) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
