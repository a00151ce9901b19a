package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/lab/reference"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/dashboard"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

type object = reference.Object

// operation is what the description and the reference say of one route.
type operation struct {
	pattern, id, summary string
	request, answer      any // zero values; no answer is plain text
	query                []parameter
	problems             []Code
}

type parameter struct {
	name    string
	zero    any
	meaning string
}

var paging = []parameter{{"offset", 0, "how many to skip"}, {"limit", 0, "at most 1,000; 100 by default"}}

var operations = []operation{
	{"POST /v1/validators", "createValidators", "Create validators and their deposits", CreateRequest{}, Job{}, nil, []Code{BadRequest, Conflict, TooLarge, Busy}},
	{"POST /v1/exits", "exitValidators", "Have exits signed, and perhaps sent", ExitRequest{}, Job{}, nil, []Code{BadRequest, Conflict, TooLarge, Busy}},
	{"GET /v1/jobs", "listJobs", "List the jobs", nil, Jobs{}, append([]parameter{{"state", Done, "only those in this state"}}, paging...), []Code{BadRequest}},
	{"GET /v1/jobs/{id}", "getJob", "Show one job", nil, Job{}, nil, []Code{NotFound}},
	{"GET /v1/jobs/{id}/deposits", "getDeposits", "Fetch a finished job's deposits, as the launchpad reads them. Send each one once", nil, []deposit.Data{}, nil, []Code{NotFound, NotDone}},
	{"GET /v1/jobs/{id}/exits", "getExits", "Fetch a finished job's exits, as the Beacon API takes them. Whoever has one can send it", nil, []deposits.Exit{}, nil, []Code{NotFound, NotDone}},
	{"GET /v1/delegations", "listDelegations", "List the delegations, and what is left of each, as of the service's last look at the log", nil, []report.Delegation{}, nil, []Code{Unavailable}},

	{"GET /v1/pool", "getPool", "Show the pool's verdict and findings", nil, dashboard.Overview{}, nil, nil},
	{"GET /v1/validators", "listValidators", "List the validators, worst first", nil, dashboard.Validators{}, append([]parameter{
		{"signing", watch.Safe, "only those in this state of signing"}, {"status", watch.Active, "only those with this status on the chain"},
		{"cause", "", "only those that a finding with this cause counts"}, {"operator", 0, "only those of the operator with this id"},
		{"customer", "", "only those that are this customer's now; if it is empty, those with none. A name that no validator has is refused"},
		{"id", "", "an index, or the start of a public key"},
	}, paging...), nil},
	{"GET /v1/operators", "listOperators", "List the operators, worst first", nil, []watch.Operator{}, nil, nil},
	{"GET /v1/history", "getHistory", "List the last epochs", nil, []watch.Epoch{}, []parameter{{"epochs", 0, "how many; 225 by default"}}, nil},
	{"GET /v1/accounts", "getAccounts", "Show the pool's duties and income over time", nil, accounts.Overview{}, []parameter{{"epochs", 0, "how many; all by default"}}, nil},
	{"GET /metrics", "getMetrics", "Prometheus metrics", nil, nil, nil, nil},
	{descriptionRoute, "getDescription", "This API's OpenAPI description", nil, struct{}{}, nil, nil},
}

const descriptionRoute = "GET /v1/openapi.json"

const aboutJobs = "Each POST needs an `Idempotency-Key` header of 1 to 128 letters, digits and `._:-`, such as your order's id. " +
	"The job is on disk before the answer, 202, and outlasts a restart. " +
	"The same key and body give the same job for the pool's life, and queue it again if it has failed. " +
	"The validators' ids follow from the key, so not even a restored folder makes them twice."

func (o operation) token() string {
	switch {
	case routes[o.pattern] != nil:
		return "API"
	case o.pattern == descriptionRoute:
		return "none"
	}
	return "either"
}

func (o operation) describe(schemas *reference.Schemas) object {
	content := func(zero any) object {
		if zero == nil {
			return object{"text/plain": object{"schema": object{"type": "string"}}}
		}
		return object{"application/json": object{"schema": schemas.Of(reflect.TypeOf(zero))}}
	}
	responses, parameters, success := object{}, []object{}, http.StatusOK
	respond := func(status int, zero any) {
		responses[fmt.Sprint(status)] = object{"description": http.StatusText(status), "content": content(zero)}
	}
	described := object{"operationId": o.id, "summary": o.summary, "responses": responses, "security": []object{}}
	if o.request != nil {
		described["requestBody"], success = object{"required": true, "content": content(o.request)}, http.StatusAccepted
		schemas.Components[reflect.TypeOf(o.request).String()].(object)["additionalProperties"] = false
		parameters = append(parameters, object{
			"name": idempotencyHeader, "in": "header", "required": true, "schema": object{"type": "string", "pattern": idempotencyKey.String()},
		})
	}
	if strings.Contains(o.pattern, "{id}") {
		parameters = append(parameters, object{"name": "id", "in": "path", "required": true, "schema": object{"type": "string"}})
	}
	for _, p := range o.query {
		parameters = append(parameters, object{"name": p.name, "in": "query", "description": p.meaning, "schema": schemas.Of(reflect.TypeOf(p.zero))})
	}
	described["parameters"] = parameters
	respond(success, o.answer)
	switch none := []string{}; o.token() {
	case "API":
		described["security"] = []object{{"apiToken": none}}
		for _, code := range append(o.problems, BadRequest, Unauthorized, ReadOnly, Failed) {
			respond(code.status(), Failure{})
		}
	case "either":
		described["security"] = []object{{"apiToken": none}, {"readToken": none}, {}}
		for _, status := range []int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusServiceUnavailable} {
			respond(status, nil)
		}
	case "none":
		respond(http.StatusBadRequest, nil)
	}
	return described
}

func openAPI(schemas *reference.Schemas) object {
	paths := map[string]object{}
	for _, o := range operations {
		method, path, _ := strings.Cut(o.pattern, " ")
		if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(method)] = o.describe(schemas)
	}
	bearer := func(about string) object { return object{"type": "http", "scheme": "bearer", "description": about} }
	return object{
		"openapi": "3.0.3",
		"info":    object{"title": "splitkey pool serve", "version": "1", "description": aboutJobs},
		"paths":   paths,
		"components": object{"schemas": schemas.Components, "securitySchemes": object{
			"apiToken": bearer("That of --api-token-file."), "readToken": bearer("That of --token-file. Without that flag, reading needs none."),
		}},
	}
}

func TestReferenceOfTheAPI(t *testing.T) {
	p := reference.NewPage(t, "A pool's HTTP API")
	reference.Check(t, "../../internal/pool/api/openapi.json", string(must(json.MarshalIndent(openAPI(p.Schemas()), "", " ")))+"\n")

	p.Text("`splitkey pool serve` offers this API, which [openapi.json](../../internal/pool/api/openapi.json) describes for client generators. " +
		"Give a token as `Authorization: Bearer TOKEN`. The *API* token is that of `--api-token-file`. " +
		"*Either* also takes that of `--token-file`, and needs none without that flag. " +
		"A parameter that a route does not take, or that is given twice, is refused with 400.")
	var types []reflect.Type
	name := func(zero any) (text string) {
		t := reflect.TypeOf(zero)
		if t != nil && t.Kind() == reflect.Slice {
			t, text = t.Elem(), "list of "
		}
		if _, encodesItself := reflect.New(cmp.Or(t, reflect.TypeFor[int]())).Interface().(json.Marshaler); t == nil || t.Name() == "" || encodesItself {
			return ""
		}
		if !slices.Contains(types, t) {
			types = append(types, t)
		}
		return text + reference.LinkToType(t)
	}
	var rows, queries, problems [][]string
	for _, o := range operations {
		rows = append(rows, []string{reference.Code(o.pattern), o.token(), o.summary, name(o.request), name(o.answer)})
		for _, q := range o.query {
			queries = append(queries, []string{reference.Code(o.pattern), reference.Code(q.name), q.meaning})
		}
	}
	p.Table(rows, "Request", "Token", "Purpose", "Body", "Answer")
	p.Table(queries, "Request", "Parameter", "Meaning")
	p.Heading(2, "Jobs")
	p.Text(aboutJobs)
	p.Text("If a member of an undealt key stays silent for five minutes, or was caught cheating, "+
		"a repeat orders that key anew with other members, three times at most. Each such order counts against the delegation. "+
		"The earlier one gets no deposit, and keeps its seats until `pool discard`.",
		"`pool discard` fails a job whose validators it gives up, also while the service is stopped. "+
			"Only a later request orders them again.",
		"A folder that has lost `jobs/`, `ordered-here.json` and `deposits/` fails a repeat with `ordered_elsewhere`.",
		"Auto-replace waits for a running job, and goes before the next.")
	p.Heading(2, "Errors")
	p.Text("A route that needs the API token answers with " + name(Failure{}) + ". The others answer in plain text.")
	for _, code := range slices.Sorted(maps.Keys(statuses)) {
		problems = append(problems, []string{fmt.Sprint(code.status()), reference.Code(code)})
	}
	slices.SortFunc(problems, slices.Compare)
	p.Table(append(problems, []string{fmt.Sprint(Failed.status()), reference.Code(Failed)}), "Status", "Code")
	p.Fields(types...)
	p.Check("api.md")
}

// Each test of this package holds its requests and answers to the description too: see service.ask.
func TestTheDescriptionHasEveryRouteAndNoOther(t *testing.T) {
	served := append(slices.Collect(maps.Keys(routes)), descriptionRoute, "GET /metrics")
	for _, path := range reference.ReadSource(t, "internal/pool/dashboard").Literals("/v1/") {
		served = append(served, "GET "+path)
	}
	var described []string
	for path, item := range loadDescription(t).Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	slices.Sort(served)
	if slices.Sort(described); !slices.Equal(served, described) {
		t.Errorf("the service has\n%q\nand its description\n%q\nAdd the route to operations, and run `make docs`", served, described)
	}
}

func TestEachRouteTakesJustTheParametersThatItDescribes(t *testing.T) {
	withService(t, func(s *service) {
		for _, o := range operations {
			method, path, _ := strings.Cut(strings.Replace(o.pattern, "{id}", "1", 1), " ")
			refusal := func(query string) string {
				request, answer := httptest.NewRequestWithContext(t.Context(), method, "http://localhost"+path+"?"+query, nil), httptest.NewRecorder()
				request.Header.Set("Authorization", "Bearer "+apiToken)
				if s.handler.ServeHTTP(answer, request); answer.Code != http.StatusBadRequest {
					return ""
				}
				return answer.Body.String()
			}
			takes := refusal("colour=red")
			if !strings.Contains(takes, "colour") || refusal("a=%zz") == "" {
				t.Errorf("%s ignores a parameter", o.pattern)
			}
			if _, list, _ := strings.Cut(takes, "takes "); len(o.query) > 0 && strings.Count(list, ",") != len(o.query)-1 {
				t.Errorf("%s takes more than it describes: %s", o.pattern, takes)
			}
			for _, p := range o.query {
				if got := refusal(p.name + "=&" + p.name + "="); !strings.Contains(got, "only once") {
					t.Errorf("%s with %s twice: %q", o.pattern, p.name, got)
				}
			}
		}
	})
}
