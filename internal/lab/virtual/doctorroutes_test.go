package virtual_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/doctor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

var (
	pathsID   = regexp.MustCompile(`/([0-9]+|0x[0-9a-f]+|head|finalized)\b`)
	rpcMethod = regexp.MustCompile(`"method":"(\w+)"`)
)

// byRoute names a request as a proxy's rules would, and has it served unless serve answers it.
func byRoute(serve func(route string, w http.ResponseWriter, size int) (isAnswered bool)) virtual.Middleware {
	return virtual.On("", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body) // the node refuses one that is cut short
		r.Body = io.NopCloser(bytes.NewReader(body))
		route := r.Method + " " + pathsID.ReplaceAllString(r.URL.Path, "/N")
		if method := rpcMethod.FindSubmatch(body); method != nil {
			route = string(method[1])
		}
		if !serve(route, w, len(body)) {
			next.ServeHTTP(w, r)
		}
	})
}

func refusing(refused string, over, status int) virtual.Middleware {
	return byRoute(func(route string, w http.ResponseWriter, size int) bool {
		if route == refused && size >= over {
			w.WriteHeader(status)
		}
		return route == refused && size >= over
	})
}

func objections(findings []doctor.Finding) (found []string) {
	for _, f := range findings {
		if f.Verdict != doctor.Healthy && !slices.Contains([]string{"operator", "clock", "limits", "disk", "configuration", "peers"}, f.Check) {
			found = append(found, fmt.Sprint(f.Check, " ", f.Verdict, ": ", f.Found))
		}
	}
	return found
}

// The operator is stopped for the refusals, so the doctor cannot repeat its concerns.
func TestTheDoctorObjectsToTheRefusalOfEachRouteThatAnOperatorTakes(t *testing.T) {
	t.Parallel()
	for _, fork := range []string{"", "gloas_epoch: 0, payload_committee: 1,", "gloas_epoch: 0, heze_epoch: 0, payload_committee: 1,"} {
		t.Run(fork, func(t *testing.T) {
			t.Parallel()
			needless := []string{"GET /eth/v1/node/version", "GET /eth/v2/node/version", "web3_clientVersion"}
			if fork != "" { // the proposer's preferences have replaced it
				needless = append(needless, "POST /eth/v1/validator/prepare_beacon_proposer")
			}
			scenario := "{" + fork + " slots: 200, slots_per_epoch: 4, validators: 4, own_blocks: true, proposal_share: 0.5, aggregation: true, sync_committee: 2}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(0.5) // the fork has come
				var mu sync.Mutex
				o, taken := n.Operator(1), map[string]bool{}
				endRecord := o.Nodes[0].Use(byRoute(func(route string, _ http.ResponseWriter, _ int) bool {
					mu.Lock()
					defer mu.Unlock()
					taken[route] = true
					return false
				}))
				o.Restart(0)
				n.RunTo(12.5)
				for _, each := range n.Operators() {
					each.Kill()
				}
				endRecord()
				if found := objections(o.Rehearse("")); len(found) > 0 || len(taken) < 20 {
					n.T.Fatalf("of a healthy node that has served %d routes, it says %q", len(taken), found)
				}
				for _, route := range slices.Sorted(maps.Keys(taken)) {
					end := o.Nodes[0].Use(refusing(route, 0, http.StatusForbidden))
					if len(objections(o.Doctor())) == 0 && len(objections(o.Rehearse(""))) == 0 && !slices.Contains(needless, route) {
						n.T.Errorf("it passes a node that refuses %s", route)
					}
					end()
				}
			})
		})
	}
}

func TestTheDoctorKnowsWhatAForkNeedsOfEachNode(t *testing.T) {
	t.Parallel()
	answering := func(route string, status int, body string) virtual.Middleware {
		return byRoute(func(asked string, w http.ResponseWriter, _ int) bool {
			if asked == route {
				w.WriteHeader(status)
				_, _ = io.WriteString(w, body)
			}
			return asked == route
		})
	}
	const envelopes, contribution = "POST /eth/v1/beacon/execution_payload_envelopes", "GET /eth/v1/validator/sync_committee_contribution"
	noBits := fmt.Sprintf(`{"data": {"slot": "1", "beacon_block_root": "0x%064d", "subcommittee_index": "0", "aggregation_bits": "0x%032d", `+
		`"signature": "0xc0%0190d"}}`, 0, 0, 0)
	for name, c := range map[string]struct {
		fault        virtual.Middleware
		says, passes string
	}{
		"a limit on envelopes":    {refusing(envelopes, 1<<20, http.StatusRequestEntityTooLarge), "large blocks fail", "fulu"},
		"a proxy with no way":     {refusing("POST /eth/v1/validator/proposer_preferences", 0, http.StatusBadGateway), "rehearsal fail", "fulu"},
		"one that redirects":      {refusing("POST /eth/v2/beacon/pool/attestations", 0, http.StatusTemporaryRedirect), "routes fail", ""},
		"no blocks for the proof": {refusing("GET /eth/v2/beacon/blocks/N", 0, http.StatusForbidden), "rehearsal fail", "fulu"},
		"an old execution client": {answering("eth_config", http.StatusOK, `{"jsonrpc": "2.0", "result": {"next": null}}`), "its half", "fulu"},
		"one that is not heard":   {refusing("eth_config", 0, http.StatusForbidden), "not known whether", "fulu"},
		"Nimbus with no messages": {answering(contribution, http.StatusBadRequest, `{"code": 400}`), "[]", "fulu gloas"},
		"Grandine with none":      {answering(contribution, http.StatusOK, noBits), "[]", "fulu gloas"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const scenario = "{slots: 12, slots_per_epoch: 4, validators: 2, aggregation: true, sync_committee: 1, gloas_epoch: 8}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(1.5)
				defer n.Operator(1).Nodes[0].Use(c.fault)()
				found := fmt.Sprint(objections(n.Operator(1).Rehearse("")))
				if _, passed := rehearse(n, ""); !strings.Contains(found, c.says) || passed != c.passes {
					n.T.Errorf("the pool sees %q, want %q; and want %q in %s", passed, c.passes, c.says, found)
				}
			})
		})
	}
}

// Operator 5 has no seat. Each block is the pool's, and pays it by its proposer's preferences.
func TestABlockOfThePoolShowsNoNodesDefault(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: "{operators: 5, slots: 16, slots_per_epoch: 4, gloas_epoch: 0, proposal_share: 1, preparation: true}", Committee: []uint32{1, 2, 3, 4},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(5.5)
		if said := fmt.Sprint(n.Operator(5).Rehearse("")); !strings.Contains(said, "do not show its default") {
			n.T.Error(said)
		}
	})
}

func TestAReloadKeepsTheOnlyNodesThatProveALog(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{slots: 8}"}, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(2.5)
		for route, edit := range map[string]func(*operator.Config, string){
			"eth_getProof":                        func(c *operator.Config, url string) { c.Execution = []string{url} },
			"GET /eth/v1/beacon/blinded_blocks/N": func(c *operator.Config, url string) { c.Beacon = []string{url} },
		} {
			node := o.AddNode()
			node.Use(refusing(route, 0, http.StatusForbidden))
			o.Configure(func(c *operator.Config) {
				c.Beacon, c.Execution = []string{o.Nodes[0].URL}, []string{o.Nodes[0].URL}
				edit(c, node.URL)
			})
			if _, err := o.Reload(); !strings.Contains(fmt.Sprint(err), "keep the present one") {
				n.T.Errorf("with no %s, it says %v", route, err)
			}
		}
	})
}
