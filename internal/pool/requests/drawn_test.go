package requests

import (
	"context"
	crand "crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

var drawnPools = flag.Int("pools", 400, "how many pools TestDrawnPoolsPassTheCheckOnlyIfAllStakeCrosses draws")

// depositor keeps deposits in a queue, which the simulated chain lacks, and has the rig's node show it.
type depositor struct {
	*rig
	secrets []*tbls.SecretKey
	mu      sync.Mutex
	queue   beacon.DepositQueue
}

func (r *rig) withQueue(script func(*depositor)) {
	const address = "10.0.0.1:5053"
	d := &depositor{rig: r}
	transport := &http.Transport{DialContext: func(ctx context.Context, _, to string) (net.Conn, error) { return r.host.Dial(ctx, to) }}
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(r.lab.BeaconURL(0))))
	proxy.Transport = transport
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if !strings.HasSuffix(q.URL.Path, "/pending_deposits") {
			proxy.ServeHTTP(w, q)
			return
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		must(0, json.NewEncoder(w).Encode(map[string]beacon.DepositQueue{"data": append(beacon.DepositQueue{}, d.queue...)}))
	})}
	listener := must(r.host.Listen(address))
	go func() { _ = server.Serve(listener) }()
	defer transport.CloseIdleConnections()
	defer func() { must(0, server.Close()) }()
	r.connect("http://" + address)
	script(d)
}

func (d *depositor) deposit(key *tbls.SecretKey, ether uint64) {
	m := deposit.Message{PublicKey: key.PublicKey(), Credentials: must(deposit.NewCredentials(deposit.Compounding, owner)), Gwei: ether * 1e9}
	root := m.SigningRoot(ethspec.GenesisVersion)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue = append(d.queue, beacon.QueuedDeposit{PublicKey: m.PublicKey, Credentials: m.Credentials, Gwei: m.Gwei, Signature: key.Sign(tbls.Hash(root[:]))})
}

// add gives the pool a compounding validator, whose deposit waits.
func (d *depositor) add(ether uint64) *tbls.SecretKey {
	key := must(tbls.GenerateKey(crand.Reader))
	d.secrets, d.validators = append(d.secrets, key), append(d.validators, Validator{Key: key.PublicKey(), Members: []cluster.OperatorID{1, 2, 3, 4}})
	d.deposit(key, ether)
	return key
}

func (d *depositor) credit() {
	d.mu.Lock()
	queue := d.queue
	d.queue = nil
	d.mu.Unlock()
	for _, q := range queue {
		var entry chain.Deposit
		signed := deposit.Data{Message: deposit.Message{PublicKey: q.PublicKey, Credentials: q.Credentials, Gwei: q.Gwei}, Signature: q.Signature}
		must(0, json.Unmarshal(must(json.Marshal(signed)), &entry))
		must(d.lab.Deposit(d.Context(), []chain.Deposit{entry}))
	}
}

func TestTheCheckCountsDepositsThatWait(t *testing.T) {
	onChain(t, 2, "", func(r *rig) {
		r.withQueue(func(d *depositor) {
			target := d.add(32)
			d.credit()
			r.runTo(3)
			r.giveKeys(2)
			r.register(96)
			r.runTo(7)
			r.expectFates(96, Consolidated, Consolidated, Crosses)
			d.deposit(target, 20)
			r.expectFates(96, Consolidated, NoRoom, Crosses)
			d.add(32)
			if f := r.read().Forecast(96); f.Fates[DepositQueued] != 1 || f.Troubled != 2 {
				r.Errorf("with a first deposit in the queue: %+v", f.Count)
			}
		})
	})
}

// step changes the pool at random, and notes the ether that each validator has been given.
func (d *depositor) step(random *rand.Rand, capEther uint16, given map[tbls.PublicKey]int, exited map[int]bool) {
	v, ether := random.IntN(len(d.validators)), 1+random.IntN(40)
	switch kind := random.IntN(16); {
	case kind < 2:
		given[d.add(uint64(31+ether)).PublicKey()] = 31 + ether
	case kind < 5 && len(d.secrets) > 0:
		key := d.secrets[v%len(d.secrets)]
		if given[key.PublicKey()]+ether <= int(capEther) { // the chain pays out what is over a validator's own cap
			d.deposit(key, uint64(ether))
			given[key.PublicKey()] += ether
		}
	case kind == 5:
		d.validators[v].Stopped = true
	case kind == 6:
		d.validators[v].XMSSLost = d.validators[v].XMSS != nil
	case kind == 7 && d.read().Epoch+3 < d.read().Izar:
		d.send(request.Withdraw(d.name(v), 0, 1))
		exited[v] = true
	case kind < 11:
		d.credit()
	case d.read().checkOpen(Timing{}) == nil:
		d.register(capEther)
	}
}

func TestDrawnPoolsPassTheCheckOnlyIfAllStakeCrosses(t *testing.T) {
	tier.Slow(t)
	passed := 0
	for seed := range uint64(*drawnPools) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 59))
			onChain(t, 2+random.IntN(5), "", func(r *rig) {
				r.withQueue(func(d *depositor) {
					if d.drawAndCross(random) {
						passed++
					}
				})
			})
		})
	}
	if passed < *drawnPools/20 {
		t.Errorf("only %d of %d pools passed the check", passed, *drawnPools)
	}
}

// drawAndCross reports whether the pool passed its last check before the fork.
func (d *depositor) drawAndCross(random *rand.Rand) bool {
	capEther, given, exited := uint16(96+32*random.IntN(3)), map[tbls.PublicKey]int{}, map[int]bool{}
	for _, v := range d.validators {
		given[v.Key] = 32
	}
	for epoch := 0.5; epoch < izarEpoch-1; epoch += 0.5 {
		d.runTo(epoch)
		d.step(random, capEther, given, exited)
	}
	d.runTo(izarEpoch - 0.9)
	forecast := d.read().Forecast(capEther)
	if forecast.Troubled > 0 {
		return false
	}
	d.credit()
	var owed, arrived int
	for i, ether := range d.cross() {
		v := d.validators[i]
		if v.Stopped && ether <= 0 || exited[i] && ether <= 0 {
			continue // its owner has taken it out
		}
		if ether < 0 || ether > 0 && (v.XMSS == nil || v.XMSSLost || v.Stopped) {
			d.Errorf("validator %d ends with %d ETH and %+v, after the check passed with %v", i, ether, v.Evidence, forecast.Fates)
		}
		owed, arrived = owed+given[v.Key], arrived+ether
	}
	if arrived < owed {
		d.Errorf("%d of %d ETH have crossed, after the check passed with %v", arrived, owed, forecast.Fates)
	}
	return true
}
