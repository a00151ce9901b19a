package api

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/dashboard"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

const apiToken, readToken = "the token that orders", "the token that reads"

var password = vault.PasswordOf("a password for tests")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func loadDescription(t *testing.T) *openapi3.T {
	document := must(openapi3.NewLoader().LoadFromData(description))
	if err := document.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	return document
}

// service has the real handlers and queue. Its work only waits to be told how it ends: the tests of package coordinator
// run the real Worker.
type service struct {
	*testing.T
	dir     string
	router  routers.Router
	handler http.Handler
	stop    func()
	ends    chan error
	begun   []string // the idempotency keys of the jobs
	asked   []mandate.Moment
}

func withService(t *testing.T, test func(*service)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &service{T: t, dir: t.TempDir(), router: must(legacy.NewRouter(loadDescription(t))), ends: make(chan error)}
		s.start()
		defer func() { s.stop() }()
		test(s)
	})
}

func views() http.Handler {
	shown := &watch.Report{
		Overview:  watch.Overview{Time: time.Now(), Clock: &watch.Clock{}, Findings: []watch.Finding{{Cases: []watch.Case{{}}}}},
		Operators: []watch.Operator{{}}, Validators: []watch.Validator{{Members: []watch.Member{{}}}},
	}
	return dashboard.Handler(dashboard.Config{
		Report: func() *watch.Report { return shown }, History: func(int) []watch.Epoch { return []watch.Epoch{{}} },
		Token: readToken, APIToken: apiToken,
	})
}

func (s *service) start() {
	queue := must(OpenQueue(s.dir, password, vault.Light))
	delegations := func() []report.Delegation { return []report.Delegation{{Payees: []report.Payee{{}}}} }
	s.handler = Handler(Config{Token: apiToken, Jobs: queue, Delegations: delegations}, views())
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() { queue.Run(ctx, s.work, slog.New(slog.DiscardHandler)) })
	s.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		must(0, queue.Close())
	})
}

func (s *service) restart() {
	s.stop()
	s.start()
	synctest.Wait()
}

var theExit = deposits.Exit{Signature: tbls.Signature{0xab, 0xcd, 0xef, 0xab, 0xcd, 0xef}}

func (s *service) work(ctx context.Context, order Order, progress func(string)) (_ any, keys []tbls.PublicKey, err error) {
	s.begun, s.asked = append(s.begun, order.Name), append(s.asked, order.Asked)
	progress("working")
	select {
	case err = <-s.ends:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if order.Exit != nil {
		return []deposits.Exit{theExit}, order.Exit.PublicKeys, err
	}
	return make([]deposit.Data, order.Create.Count), make([]tbls.PublicKey, order.Create.Count), err
}

func (s *service) endJob(err error) {
	s.ends <- err
	synctest.Wait()
}

// ask fails unless the answer has a status, and is as the description says. So must be any request that succeeds.
func (s *service) ask(status int, line, body string, header http.Header) []byte {
	s.Helper()
	method, path, _ := strings.Cut(line, " ")
	request := func() *http.Request {
		r := httptest.NewRequestWithContext(s.Context(), method, path, strings.NewReader(body))
		r.Header = header.Clone()
		r.Header.Set("Content-Type", "application/json")
		return r
	}
	answer := httptest.NewRecorder()
	s.handler.ServeHTTP(answer, request())
	synctest.Wait()
	if answer.Code != status {
		s.Fatalf("%s %.80s: got %d, want %d: %s", line, body, answer.Code, status, answer.Body)
	}
	asked := &openapi3filter.RequestValidationInput{
		Request: request(), Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
	var err error
	if asked.Route, asked.PathParams, err = s.router.FindRoute(asked.Request); err == nil && status < http.StatusBadRequest {
		err = openapi3filter.ValidateRequest(s.Context(), asked)
	}
	if err == nil {
		answered := &openapi3filter.ResponseValidationInput{
			RequestValidationInput: asked, Status: status, Header: answer.Header(), Options: &openapi3filter.Options{IncludeResponseStatus: true},
		}
		err = openapi3filter.ValidateResponse(s.Context(), answered.SetBodyBytes(answer.Body.Bytes()))
	}
	if err != nil {
		s.Fatalf("%s is not as it is described: %v", line, err)
	}
	return answer.Body.Bytes()
}

func bearing(token string, keys ...string) http.Header {
	return http.Header{"Authorization": {"Bearer " + token}, idempotencyHeader: keys}
}

func decoded[T any](text []byte) (value T) {
	must(0, json.Unmarshal(text, &value))
	return value
}

func (s *service) post(path, key, body string) Job {
	s.Helper()
	return decoded[Job](s.ask(http.StatusAccepted, "POST "+path, body, bearing(apiToken, key)))
}

func (s *service) get(path string) []byte {
	s.Helper()
	return s.ask(http.StatusOK, "GET "+path, "", bearing(apiToken))
}

func (s *service) refuses(code Code, line, body string, keys ...string) {
	s.Helper()
	if got := decoded[Failure](s.ask(code.status(), line, body, bearing(apiToken, keys...))).Error; got.Code != code {
		s.Errorf("%s %.80s: got %+v, want %s", line, body, got, code)
	}
}

func (s *service) expectState(job Job, want State) Job {
	s.Helper()
	if job = decoded[Job](s.get("/v1/jobs/" + job.ID)); job.State != want {
		s.Fatalf("the job is %+v, want it %s", job, want)
	}
	return job
}

func (s *service) expectBegun(want string) {
	s.Helper()
	if got := strings.Join(s.begun, " "); got != want {
		s.Errorf("the jobs %q have begun, want %q", got, want)
	}
}
