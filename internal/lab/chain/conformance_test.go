package chain

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

// answer is what a node sent back. Its body is parsed JSON, or nil.
type answer struct {
	status int
	header http.Header
	body   any
}

func (b *testbed) open(t *testing.T, request string, body any) *http.Response {
	method, uri, _ := strings.Cut(request, " ")
	r := ok(http.NewRequestWithContext(t.Context(), method, b.BeaconURL(1)+uri, bytes.NewReader(ok(json.Marshal(body)))))
	r.Header.Set(versionHeader, "fulu")
	return ok(http.DefaultClient.Do(r)) //nolint:bodyclose // the caller does
}

// exchange sends a request, such as "GET /path", to operator 1's node.
func (b *testbed) exchange(t *testing.T, request string, body any) answer {
	response := b.open(t, request, body)
	defer func() { _ = response.Body.Close() }()
	a := answer{status: response.StatusCode, header: response.Header}
	if text := ok(io.ReadAll(response.Body)); len(text) > 0 {
		a.body = ok(jsonschema.UnmarshalJSON(bytes.NewReader(text)))
	}
	return a
}

// trial is a request, and the answer that it got.
type trial struct {
	request string
	answer
}

// tryEverything has each endpoint succeed, with something to say, and some fail.
func tryEverything(t *testing.T) (trials []trial) {
	b := newTestbed(t, allDuties).startNow(t)
	attesters, data := b.vote(t)
	try := func(status int, body any, format string, args ...any) any {
		request := fmt.Sprintf(format, args...)
		a := b.exchange(t, request, body)
		if a.status != status {
			t.Fatalf("%s: %d: %v", request, a.status, a.body)
		}
		trials = append(trials, trial{request, a})
		if fields, isObject := a.body.(object); isObject {
			return fields["data"]
		}
		return nil
	}
	for _, path := range []string{
		"beacon/genesis", "config/spec", "config/fork_schedule", "node/syncing", "node/health", "node/version", "beacon/blocks/head/root",
		"beacon/states/head/finality_checkpoints", "beacon/states/head/validators?id=1,2&status=active", "beacon/states/head/validators/1",
		"validator/duties/proposer/1000", "beacon/blocks/1999/root", "beacon/headers/head", "beacon/headers/1999",
		"beacon/blinded_blocks/1999", "beacon/rewards/blocks/1999",
	} {
		try(200, nil, "GET /eth/v1/%s", path)
	}
	for _, path := range []string{"liveness", "duties/attester", "duties/sync"} {
		try(200, []string{"0", "1"}, "POST /eth/v1/validator/%s/1000", path)
	}
	try(200, object{"ids": []any{"0", b.Cluster.Validator(1).PublicKey}}, "POST /eth/v1/beacon/states/head/validators")
	try(200, nil, "GET /eth/v1/validator/attestation_data?slot=%d&committee_index=0", data.Slot)
	try(200, nil, "GET /eth/v2/validator/aggregate_attestation?slot=%d&committee_index=0&attestation_data_root=%v", data.Slot, data.Root())
	try(200, nil, "GET /eth/v1/validator/sync_committee_contribution?slot=%d&subcommittee_index=0&beacon_block_root=%v", data.Slot, data.Head)
	try(200, nil, "GET /eth/v1/beacon/states/head/committees?slot=%d&index=0", data.Slot)
	try(200, nil, "GET /eth/v1/beacon/states/head/sync_committees?epoch=1000")
	try(200, nil, "GET /eth/v1/beacon/states/head/pending_deposits")
	try(200, []string{}, "POST /eth/v1/beacon/rewards/sync_committee/1999")
	try(200, []string{"0"}, "POST /eth/v1/beacon/states/1999/validator_balances")

	proposal := b.world.Owed(data.Slot)[0]
	reveal := b.query(proposal).RandaoReveal
	try(200, nil, "GET /eth/v3/validator/blocks/%d?randao_reveal=%v", data.Slot, reveal)
	b.register(t, proposal.Validator, duty.Address{1})
	blinded := try(200, nil, "GET /eth/v3/validator/blocks/%d?randao_reveal=%v", data.Slot, reveal)
	try(200, object{"message": blinded, "signature": reveal}, "POST /eth/v2/beacon/blinded_blocks")
	try(200, []object{}, "POST /eth/v1/validator/register_validator")

	try(400, object{"message": object{"epoch": "1", "validator_index": "1"}, "signature": reveal}, "POST /eth/v1/beacon/pool/voluntary_exits")
	try(200, nil, "GET /eth/v1/beacon/pool/voluntary_exits")
	try(200, nil, "GET /eth/v2/beacon/blocks/head")
	try(200, nil, "GET /eth/v1/beacon/states/head/fork")
	try(200, nil, "GET /eth/v1/beacon/states/head/pending_consolidations")
	try(200, nil, "GET /eth/v1/beacon/states/head/pending_partial_withdrawals")
	try(404, nil, "GET /eth/v1/beacon/states/99999/proposer_lookahead")
	try(406, nil, "GET /eth/v2/debug/beacon/states/head")
	try(400, nil, "GET /eth/v1/validator/attestation_data?slot=x")
	try(404, nil, "GET /eth/v1/beacon/states/head/validators/99")
	try(404, nil, "GET /eth/v1/beacon/headers/99999")
	try(404, []string{"1"}, "POST /eth/v1/beacon/rewards/attestations/0")
	try(400, nil, "GET /eth/v1/beacon/blocks/tail/root")
	try(404, nil, "GET /eth/v2/validator/aggregate_attestation?slot=%d&committee_index=9&attestation_data_root=%v", attesters[0].Slot, data.Root())
	for _, c := range captures(t) {
		if c.Method == http.MethodPost && c.Resp == "" {
			try(c.Status, c.Req, "POST %s", c.URI) // what a real node took from another client
		}
	}
	return trials
}

type capture struct {
	Method, URI string
	Req, Resp   any
	Status      int
	Header      http.Header `json:"resp_headers"`
}

func captures(t *testing.T) (all []capture) {
	for _, file := range ok(filepath.Glob(filepath.Join(vectors.Recording(), "exchanges", "*.json"))) {
		var c capture
		if err := json.Unmarshal(ok(os.ReadFile(file)), &c); err != nil {
			t.Fatal(err)
		}
		all = append(all, c)
	}
	return all
}

// matches reports whether a request is one for a route, such as "GET /blocks/{id}".
func matches(route, request string) bool {
	return regexp.MustCompile("^" + regexp.MustCompile(`\{\w+\}`).ReplaceAllString(route, "[^/?]+") + `(\?|$)`).MatchString(request)
}

// yamlFiles lets the validator follow the description's references.
type yamlFiles struct{}

func (yamlFiles) Load(address string) (any, error) {
	text, err := os.ReadFile(ok(url.Parse(address)).Path)
	if err != nil {
		return nil, err
	}
	var document any
	if err := yaml.Unmarshal(text, &document); err != nil {
		return nil, err
	}
	return stringKeys(document), nil
}

func stringKeys(value any) any {
	switch v := value.(type) {
	case map[any]any:
		converted := object{}
		for key, item := range v {
			converted[fmt.Sprint(key)] = item
		}
		return stringKeys(converted)
	case object:
		for key := range v {
			v[key] = stringKeys(v[key])
		}
	case []any:
		for i := range v {
			v[i] = stringKeys(v[i])
		}
	}
	return value
}

// longHex is a pattern such as a blob's, which counts higher than package regexp does.
type longHex struct {
	*regexp.Regexp
	least, most int
}

func (h longHex) MatchString(s string) bool {
	return h.Regexp.MatchString(s) && h.least <= len(s)-2 && len(s)-2 <= h.most
}

func compilePattern(pattern string) (jsonschema.Regexp, error) {
	compiled, err := regexp.Compile(pattern)
	if parts := regexp.MustCompile(`^(.*)\{(?:(\d+),)?(\d+)\}\$$`).FindStringSubmatch(pattern); err != nil && parts != nil {
		return longHex{regexp.MustCompile(parts[1] + "*$"), ok(strconv.Atoi(cmp.Or(parts[2], parts[3]))), ok(strconv.Atoi(parts[3]))}, nil
	}
	return compiled, err
}

// place is a spot in the description.
type place struct {
	file    string
	pointer []string
	value   object
}

// at goes down some keys, and through the references on the way. Its value is nil where there is nothing.
func (p place) at(keys ...string) place {
	for _, key := range keys {
		inner, _ := p.value[key].(object)
		p = place{p.file, append(slices.Clone(p.pointer), key), inner}
		if reference, refers := inner["$ref"].(string); refers && key != "schema" {
			file, fragment, _ := strings.Cut(reference, "#")
			file = filepath.Join(filepath.Dir(p.file), file)
			p = place{file: file, value: ok(yamlFiles{}.Load(file)).(object)}.at(strings.FieldsFunc(fragment, func(r rune) bool { return r == '/' })...)
		}
	}
	return p
}

func (p place) address() string {
	address := p.file + "#"
	for _, key := range p.pointer {
		address += "/" + strings.ReplaceAll(key, "/", "~1")
	}
	return address
}

func TestAnswersFitTheOpenAPIDescription(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	trials := tryEverything(t)

	for route := range new(server).beaconRoutes() {
		if route != "GET /eth/v1/events" && !slices.ContainsFunc(trials, func(tr trial) bool { return matches(route, tr.request) }) {
			t.Errorf("%s was not tried", route)
		}
	}
	checkAgainstDescription(t, trials)
}

// checkAgainstDescription holds each answer to the Beacon API's OpenAPI files.
func checkAgainstDescription(t *testing.T, trials []trial) {
	file := ok(filepath.Abs(filepath.Join(vectors.Dir(t, "beacon-APIs-v5"), "beacon-node-oapi.yaml")))
	paths := place{file: file, value: ok(yamlFiles{}.Load(file)).(object)}.at("paths")
	compiler := jsonschema.NewCompiler()
	compiler.UseLoader(yamlFiles{})
	compiler.UseRegexpEngine(compilePattern)
	for _, tr := range trials {
		method, _, _ := strings.Cut(tr.request, " ")
		var response place
		for path := range paths.value {
			if matches(method+" "+path, tr.request) {
				response = paths.at(path, strings.ToLower(method), "responses", fmt.Sprint(tr.status))
			}
		}
		if response.value == nil {
			t.Errorf("%s: no answer %d is described", tr.request, tr.status)
			continue
		}
		for name := range response.at("headers").value {
			if response.at("headers", name).value["required"] == true && tr.header.Get(name) == "" {
				t.Errorf("%s: no header %s", tr.request, name)
			}
		}
		schema := response.at("content", contentJSON, "schema")
		if schema.value == nil {
			if tr.body != nil {
				t.Errorf("%s: a body where none is described", tr.request)
			}
			continue
		}
		validator := ok(compiler.Compile(schema.address()))
		if err := validator.Validate(tr.body); err != nil {
			t.Errorf("%s: %.1500v", tr.request, err)
		}
		if validator.Validate(object{}) == nil {
			t.Errorf("%s: its schema takes anything", tr.request)
		}
	}
}

// shape lists the paths to a JSON value's leaves, with their types. It goes into a list's first item only.
func shape(into map[string]string, path string, value any) map[string]string {
	switch v := value.(type) {
	case object:
		for key, item := range v {
			shape(into, path+"."+key, item)
		}
	case []any:
		if into[path] = "list"; len(v) > 0 {
			shape(into, path+"[]", v[0])
		}
	default:
		into[path] = fmt.Sprintf("%T", v)
	}
	return into
}

func TestAnswersHaveTheShapeOfARealNodes(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	trials := tryEverything(t)
	routes, compared := slices.Collect(maps.Keys(new(server).beaconRoutes())), 0
	for _, c := range captures(t) {
		i := slices.IndexFunc(routes, func(route string) bool { return matches(route, c.Method+" "+c.URI) })
		if i < 0 {
			continue
		}
		compared++
		ours := trials[slices.IndexFunc(trials, func(tr trial) bool { return matches(routes[i], tr.request) })]
		for name := range c.Header {
			if (strings.HasPrefix(name, "Eth-") || name == "Content-Type") && ours.header.Get(name) == "" {
				t.Errorf("%s: no header %s", routes[i], name)
			}
		}
		if c.Resp == "" {
			continue
		}
		got, want := shape(map[string]string{}, "", ours.body), shape(map[string]string{}, "", c.Resp)
		for _, sides := range [][2]map[string]string{{got, want}, {want, got}} {
			for path, kind := range sides[0] {
				list, _, inList := strings.Cut(path, "[]")
				emptyOnTheOtherSide := inList && !slices.ContainsFunc(slices.Collect(maps.Keys(sides[1])), func(p string) bool { return strings.HasPrefix(p, list+"[]") })
				if sides[1][path] != kind && (!emptyOnTheOtherSide || list == ".data") {
					t.Errorf("%s: %s is %q for us and %q for Prysm", routes[i], path, got[path], want[path])
				}
			}
		}
	}
	if compared != len(captures(t)) {
		t.Errorf("compared only %d exchanges", compared)
	}
}

// The description gives no schema for events, only an example.
func TestHeadEventHasTheDescribedFields(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	description := ok(os.ReadFile(filepath.Join(vectors.Dir(t, "beacon-APIs-v5"), "apis", "eventstream", "index.yaml")))
	event := regexp.MustCompile(`event: head\n *data: (.*)\n`)
	fields := func(text []byte) map[string]string {
		return shape(map[string]string{}, "", ok(jsonschema.UnmarshalJSON(bytes.NewReader(event.FindSubmatch(text)[1]))))
	}
	b := newTestbed(t, "validators: 1, operators: 4, committee_sizes: {4: 1}, slot_ms: 100, deadline_ms: 100").startNow(t)
	response := b.open(t, "GET /eth/v1/events?topics=head", nil)
	defer func() { _ = response.Body.Close() }()
	stream := bufio.NewReader(response.Body)
	if got, want := fields(append(ok(stream.ReadBytes('\n')), ok(stream.ReadBytes('\n'))...)), fields(description); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
