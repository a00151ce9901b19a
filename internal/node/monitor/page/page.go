// Package page is the live status page: a few static files, which draw what the status service's JSON says.
package page

import (
	"embed"
	"net/http"

	"github.com/splitkey/splitkey/internal/base/web"
)

//go:embed files
var files embed.FS

// Handler serves the page and its files.
func Handler() http.Handler { return web.Page(files) }
