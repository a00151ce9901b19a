// Package page is the live status page: a few static files, which draw what the status service's JSON says.
package page

import (
	"embed"
	"io/fs"
	"net/http"
)

// Style is the part of the page's look that the devnet's report shares.
//
//go:embed files/base.css
var Style string

//go:embed files
var embedded embed.FS

// policy lets nothing in from elsewhere, and no text become markup: peers choose their own names, and beacon nodes their errors.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Handler serves the page and its files.
func Handler() http.Handler {
	files, _ := fs.Sub(embedded, "files") // fails only for a malformed name
	server := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
}
