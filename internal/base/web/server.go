package web

import (
	"context"
	"net"
	"net/http"
	"time"
)

// Limits bound what the callers of a port can take of its process: memory, files and time.
type Limits struct {
	Strangers   int // connections that Welcome was not called for. All connections together may be twice as many
	HeaderBytes int
	BodyBytes   int64
	Read        time.Duration // for a whole request, and between two
	Write       time.Duration // for an answer; zero leaves that to the handlers
}

type welcomeKey struct{}

// NewServer returns a server that keeps to some limits. Every port that speaks HTTP is served by one.
func NewServer(limits Limits, handler http.Handler) *http.Server {
	c := newCallers(limits.Strangers)
	return &http.Server{
		Handler:        http.MaxBytesHandler(handler, limits.BodyBytes),
		MaxHeaderBytes: limits.HeaderBytes,
		ReadTimeout:    limits.Read,
		WriteTimeout:   limits.Write,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			c.enter(conn)
			return context.WithValue(ctx, welcomeKey{}, func() { c.welcome(conn) })
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				c.leave(conn)
			}
		},
	}
}

// Welcome says that a request has shown a secret. No stranger can then take its connection's place.
func Welcome(r *http.Request) {
	if welcome, isOurs := r.Context().Value(welcomeKey{}).(func()); isOurs {
		welcome()
	}
}
