// Package dashboard is the HTTP service of `splitkey pool serve`: a page, a JSON API and metrics.
// It shows the reports of package watch, and judges nothing itself. No request changes anything.
package dashboard

import (
	"embed"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/web"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

//go:embed files
var files embed.FS

// longestSilence is the age at which a report is no longer shown. A Watcher makes one every two seconds.
const longestSilence = time.Minute

// aDay is a day of Ethereum's epochs.
const aDay = 225

// Config is what the service shows, and to whom.
type Config struct {
	Report   func() *watch.Report // nil until there is one
	History  func(most int) []watch.Epoch
	Accounts func(epochs, bars int) accounts.Overview // may be nil
	// Token, if set, must come with every request. Without one, the service must listen on loopback only.
	Token string
	// APIToken, if set, is taken in its place too.
	APIToken string
}

// Handler returns the service.
func Handler(cfg Config) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", web.Page(files))
	get := func(path string, show view, parameters ...string) {
		mux.Handle("GET "+path, web.Takes(cfg.serve(show), parameters...))
	}
	get("/v1/pool", showOverview)
	get("/v1/validators", showValidators, "signing", "status", "cause", "operator", "customer", "id", "offset", "limit")
	get("/v1/operators", showOperators)
	get("/v1/history", cfg.showHistory, "epochs")
	get("/v1/accounts", cfg.showAccounts, "epochs")
	get("/metrics", cfg.showMetrics)
	if cfg.Token == "" {
		return web.OnlyForHosts(nil, "give `splitkey pool serve` a --token-file", mux)
	}
	// A page that has pointed its own name at this machine has no token, so any name will do here.
	return cfg.onlyWithToken(mux)
}

// view answers a request from a report. An error is the request's fault.
type view func(http.ResponseWriter, *http.Request, *watch.Report) error

func (cfg Config) serve(show view) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		report := cfg.Report()
		switch {
		case report == nil:
			http.Error(w, "The first look at the pool is not finished.", http.StatusServiceUnavailable)
		case time.Since(report.Time) > longestSilence:
			text := fmt.Sprintf("The last report is from %s. Restart the service.", report.Time.Format(time.RFC3339))
			http.Error(w, text, http.StatusServiceUnavailable)
		default:
			if err := show(w, r, report); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
			}
		}
	}
}

// onlyWithToken takes the token as a bearer's, or as the password of any user, for which a browser asks by itself.
func (cfg Config) onlyWithToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, given, isBasic := r.BasicAuth()
		if !isBasic {
			given = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
		}
		if !web.SameToken(given, cfg.Token) && !web.SameToken(given, cfg.APIToken) {
			w.Header().Set("WWW-Authenticate", `Basic realm="Splitkey: any name, and the token as the password"`)
			http.Error(w, "Give the token as a bearer token, or as the password of any user.", http.StatusUnauthorized)
			return
		}
		web.Welcome(r)
		next.ServeHTTP(w, r)
	})
}
