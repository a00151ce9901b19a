// Package api is the part of `splitkey pool serve` that changes the pool: it creates and exits validators with the folder's
// delegated key. Each request becomes a job, which is stored before it is answered, and outlasts a restart.
package api

import (
	_ "embed"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/web"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// description is written by TestReferenceOfTheAPI.
//
//go:embed openapi.json
var description []byte

// Config is what the service offers, and to whom.
type Config struct {
	// Token must come with each request, as a bearer's. A browser sends no such header by itself, so no other site can
	// order work through one.
	Token       string
	Jobs        *Queue // nil if the service only reads
	Delegations func() []report.Delegation
}

// route answers a request that has the token.
type route func(Config, http.ResponseWriter, *http.Request) error

var routes = map[string]route{
	"POST /v1/validators":        submit[CreateRequest](Create),
	"POST /v1/exits":             submit[ExitRequest](Exit),
	"GET /v1/jobs":               Config.listJobs,
	"GET /v1/jobs/{id}":          Config.showJob,
	"GET /v1/jobs/{id}/deposits": showResult(Create),
	"GET /v1/jobs/{id}/exits":    showResult(Exit),
	"GET /v1/delegations":        Config.listDelegations,
}

// parameters has those of each route that takes any.
var parameters = map[string][]string{"GET /v1/jobs": {"state", "offset", "limit"}}

// Limits are those of the service's port.
var Limits = web.Limits{Strangers: 128, HeaderBytes: 64 << 10, BodyBytes: mostBodyBytes, Read: 10 * time.Second, Write: 30 * time.Second}

// Handler returns the service. It passes all other requests on to the views, which have a token of their own.
func Handler(cfg Config, views http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", views)
	mux.HandleFunc("GET /v1/openapi.json", web.Takes(func(w http.ResponseWriter, _ *http.Request) { replyText(w, description) }))
	for pattern, answer := range routes {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Cache-Control", "no-store")
			err := cfg.authorise(w, r)
			if unread := web.CheckParameters(r, parameters[pattern]...); err == nil && unread != nil {
				err = BadRequest.errorf("%v", unread)
			}
			if err == nil {
				err = answer(cfg, w, r)
			}
			if err != nil {
				problem := problemOf(err)
				web.ReplyWith(w, problem.Code.status(), Failure{*problem})
			}
		})
	}
	return mux
}

func (cfg Config) authorise(w http.ResponseWriter, r *http.Request) error {
	if cfg.Jobs == nil || cfg.Token == "" {
		return ReadOnly.errorf("this service only reads: give `splitkey pool serve` an --api-token-file")
	}
	scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || !web.SameToken(given, cfg.Token) {
		w.Header().Set("WWW-Authenticate", "Bearer")
		return Unauthorized.errorf("give the token of --api-token-file as a bearer token")
	}
	web.Welcome(r)
	return nil
}

const idempotencyHeader = "Idempotency-Key"

var idempotencyKey = regexp.MustCompile(`^[A-Za-z0-9._:-]{1,128}$`)

func submit[R any, P interface {
	*R
	normalise() error
}](kind Kind) route {
	return func(cfg Config, w http.ResponseWriter, r *http.Request) error {
		// The IETF's draft of this header puts the key in quotes, and most clients do not.
		name := strings.Trim(strings.Join(r.Header.Values(idempotencyHeader), ","), `"`)
		if !idempotencyKey.MatchString(name) {
			return BadRequest.errorf("give one %s header of 1 to 128 letters, digits and ._:- that is new for each order", idempotencyHeader)
		}
		request, err := readRequest(w, r, P(new(R)))
		if err != nil {
			return err
		}
		job, err := cfg.Jobs.submit(name, kind, request)
		if err != nil {
			return err
		}
		w.Header().Set("Location", "/v1/jobs/"+job.ID)
		web.ReplyWith(w, http.StatusAccepted, job)
		return nil
	}
}

// Jobs is one page of the list of jobs.
type Jobs struct {
	Matches int   `json:"matches"`
	Jobs    []Job `json:"jobs"` // newest first
}

func (cfg Config) listJobs(w http.ResponseWriter, r *http.Request) error {
	state, badState := web.OneOf(r, "state", states)
	offset, badOffset := web.Number(r, "offset", 0, 1<<30)
	limit, badLimit := web.Number(r, "limit", 100, 1000)
	if err := errors.Join(badState, badOffset, badLimit); err != nil {
		return BadRequest.errorf("%v", err)
	}
	web.Reply(w, cfg.Jobs.list(state, offset, limit))
	return nil
}

func (cfg Config) showJob(w http.ResponseWriter, r *http.Request) error {
	job, err := cfg.Jobs.show(r.PathValue("id"))
	if err == nil {
		web.Reply(w, job)
	}
	return err
}

// showResult answers only for a job that is done. A part of the deposits, and later all of them, could be sent twice.
func showResult(kind Kind) route {
	return func(cfg Config, w http.ResponseWriter, r *http.Request) error {
		job, err := cfg.Jobs.show(r.PathValue("id"))
		switch {
		case err != nil:
			return err
		case job.Kind != kind:
			return NotFound.errorf("this job is of the kind %q", job.Kind)
		case job.State != Done:
			return NotDone.errorf("the job's state is %q", job.State)
		}
		stored, err := cfg.Jobs.files.load(job.ID)
		if err != nil {
			return fmt.Errorf("the job's result cannot be read: %w", err)
		}
		replyText(w, stored.Result)
		return nil
	}
}

func (cfg Config) listDelegations(w http.ResponseWriter, _ *http.Request) error {
	all := cfg.Delegations()
	if all == nil {
		return Unavailable.errorf("the pool's log has not been read up to the present")
	}
	web.Reply(w, all)
	return nil
}

func replyText(w http.ResponseWriter, document []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	_, _ = w.Write(document) // fails only if the caller has gone
}
