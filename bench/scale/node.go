package main

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

const (
	spareFolders = 16
	// firstIndex is that of the first validator that is made up. The chain's own lie before it.
	firstIndex = 1_000_000
)

// node is the simulated chain. It knows nothing of the validators that are made up, so their accounts are served here.
type node struct {
	ledger  *ledger.Ledger
	client  *chain.Client
	network duty.Network
	spec    duty.ChainSpec
	ports   *machine.Ports
	used    int            // of the ports
	served  []atomic.Int64 // bytes of the execution API's answers, by operator
	crowd   atomic.Pointer[crowd]
}

func (n *node) url(operator int) string { return n.client.BeaconURL(uint32(operator)) }

func (n *node) freeAddress() string {
	n.used++
	return n.ports.Addresses[n.used-1]
}

func startNode(w *world) *node {
	const text = "validators: 1\ncommittee_sizes: {4: 1}\noperators: %d\nslots: %d\nslot_ms: %d\nslots_per_epoch: %d\ndeadline_ms: %d\n"
	operators, slot := w.real+spareFolders, w.slot.Milliseconds()
	plan := must(must(scenario.Parse(fmt.Appendf(nil, text, operators, 2*time.Hour/w.slot, slot, w.slotsPerEpoch, slot/3))).Plan())
	n := &node{
		ledger: ledger.New(ledger.Config{}), served: make([]atomic.Int64, operators+1),
		ports:   must(machine.ReservePorts(2*operators + w.operators)),
		network: duty.Network{GenesisValidatorsRoot: duty.Root{1}, GenesisForkVersion: ethspec.GenesisVersion},
	}
	order := dealer.Order{Network: n.network, Addresses: n.ports.Addresses[:operators], Committees: plan.Committees}
	front, back := must(net.Listen("tcp", n.freeAddress())), must(net.Listen("tcp", n.freeAddress()))
	go func() {
		check(chain.Serve(w.ctx, back, chain.Config{
			Plan: plan, Cluster: must(dealer.Deal(order, rand.Reader)).Cluster, Dir: w.dir, Ledger: n.ledger,
			OnListen: func(routes http.Handler) {
				server := &http.Server{Handler: n.before(routes), ReadHeaderTimeout: time.Minute}
				go func() { check(server.Serve(front)) }()
			},
		}))
	}()
	n.client = chain.NewClient(front.Addr().String())
	time.Sleep(time.Until(must(n.client.Start(w.ctx, time.Now()))))
	n.spec = must(must(beacon.New(n.url(0))).ReadClaims(w.ctx)).Spec
	return n
}

// before returns the chain's routes, with ours before them.
func (n *node) before(routes http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", routes)
	count := func(w http.ResponseWriter, r *http.Request) {
		routes.ServeHTTP(counted{w, &n.served[must(strconv.Atoi(r.PathValue("operator")))]}, r)
	}
	mux.HandleFunc("POST /operators/{operator}", count)
	mux.HandleFunc("POST /operators/{operator}/{$}", count)
	for pattern, answer := range map[string]func(*crowd, []byte) []byte{
		"POST /operators/0/eth/v1/beacon/states/head/validators":       (*crowd).accounts,
		"POST /operators/0/eth/v1/beacon/rewards/attestations/{epoch}": (*crowd).rewards,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			c := n.crowd.Load()
			if c == nil {
				routes.ServeHTTP(w, r)
			} else if question, err := io.ReadAll(r.Body); err == nil {
				w.Header().Set("Content-Type", "application/json")
				_, _ = w.Write(answer(c, question)) // the command may have ended
			}
		})
	}
	return mux
}

type counted struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (c counted) Write(data []byte) (int, error) {
	c.bytes.Add(int64(len(data)))
	return c.ResponseWriter.Write(data)
}

// accounts answers with every field that a real node gives, so that the answer is as long.
func (c *crowd) accounts(question []byte) []byte {
	const rest = `","withdrawal_credentials":"0x0100000000000000000000001111111111111111111111111111111111111111",` +
		`"effective_balance":"32000000000","slashed":false,"activation_eligibility_epoch":"0","activation_epoch":"0",` +
		`"exit_epoch":"18446744073709551615","withdrawable_epoch":"18446744073709551615"}},`
	var filter struct{ IDs, Statuses []string }
	check(json.Unmarshal(question, &filter))
	if len(filter.Statuses) > 0 { // the pool asks only for those that leave
		filter.IDs = nil
	}
	answer := append(make([]byte, 0, 512*len(filter.IDs)), `{"execution_optimistic":false,"finalized":false,"data":[`...)
	for _, id := range filter.IDs {
		number, err := strconv.Atoi(id)
		number -= firstIndex
		isKnown := err == nil
		if key := (tbls.PublicKey{}); strings.HasPrefix(id, "0x") && key.UnmarshalText([]byte(id)) == nil {
			number, isKnown = c.byKey[key]
		}
		if isKnown {
			answer = strconv.AppendInt(append(answer, `{"index":"`...), int64(firstIndex+number), 10)
			answer = append(answer, `","balance":"32000123456","status":"active_ongoing","validator":{"pubkey":"0x`...)
			answer = append(hex.AppendEncode(answer, c.keys[number][:]), rest...)
		}
	}
	return append(bytes.TrimSuffix(answer, []byte(",")), "]}"...)
}

func (c *crowd) rewards(question []byte) []byte {
	var indices []string
	check(json.Unmarshal(question, &indices))
	answer := []byte(`{"execution_optimistic":false,"finalized":false,"data":{"ideal_rewards":[],"total_rewards":[`)
	for _, index := range indices {
		answer = append(append(answer, `{"validator_index":"`...), index...)
		answer = append(answer, `","head":"2300","target":"4400","source":"2400","inactivity":"0"},`...)
	}
	return append(bytes.TrimSuffix(answer, []byte(",")), "]}}"...)
}
