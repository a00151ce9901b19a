// Package web is what an operator's HTTP service and a pool's share: a server with limits, the pages' look and their
// safeguards, the check of a request's host, and Prometheus's text format.
package web

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
)

// Style is the look of every page, and of the devnet's report.
//
//go:embed files/base.css
var Style string

//go:embed files
var shared embed.FS

// policy lets nothing in from elsewhere, and no text become markup.
// Operators choose their own names, and beacon nodes their errors.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Page serves the folder "files" of own, together with the files that all pages share.
func Page(own fs.FS) http.Handler {
	files, _ := fs.Sub(withShared{own}, "files") // fails only for a malformed name
	server := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
}

type withShared struct{ own fs.FS }

func (f withShared) Open(name string) (fs.File, error) {
	file, err := f.own.Open(name)
	if err != nil {
		return shared.Open(name)
	}
	return file, nil
}

// Reply answers a request with JSON.
func Reply(w http.ResponseWriter, body any) { ReplyWith(w, http.StatusOK, body) }

// ReplyWith is Reply with another status.
func ReplyWith(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // fails only if the caller has gone
}
