package beacon

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const testSlot = time.Second

var (
	electraVersion, fuluVersion, unknownVersion = duty.Version{5}, duty.Version{6}, duty.Version{7}

	testNetwork = duty.Network{GenesisValidatorsRoot: duty.Root{1}}
)

// rig is some beacon nodes and a listener, on synctest's clock. Its own node is the first.
type rig struct {
	*fakeNode
	t       *testing.T
	client  *Client
	nodes   []*fakeNode
	genesis time.Time
	chain   *duty.Chain

	mu        sync.Mutex
	skew      time.Duration
	head      duty.Slot
	root      duty.Root
	headFalls int
	held      map[listID][]duty.Duty
	troubles  int
	notices   string
}

// fakeNode has each slot's block 100 ms into the slot. Each list of duties has one,
// and its slot within the epoch is the number of the node's branch.
type fakeNode struct {
	rig  *rig
	rank byte // which shows in its attestation data

	network             duty.Root
	genesisLater        time.Duration // than the chain spec has it
	forks               []fork
	syncSize            int
	status              ValidatorStatus
	branch              uint64
	ahead, blockDelay   time.Duration
	empty               map[uint64]bool // the slots that have no block
	lateHeaders         bool            // a stream's headers come with its first event
	buffer              int             // a proxy passes a stream on only in pieces of so many bytes
	liveness            *refusal        // the answer to such requests, if they are refused
	syncing, optimistic bool
	hung                func(path string) bool // such requests are never answered, and such streams never speak again
	dead, failing       bool
	zeroDistance        bool // its sync_distance is always 0
	undated             bool // it sends no Date header
	refusals            int  // of the next requests

	requests []time.Duration // for duties, since genesis
	calls    map[string]int  // by the path's last part
}

func everything(string) bool { return true }

func nothing(string) bool { return false }

// several runs a test with a client that has not sent anything yet.
func several(t *testing.T, nodes int, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, genesis: time.Now(), held: map[listID][]duty.Duty{}, client: ok(New(strings.Fields(strings.Repeat("http://node ", nodes))...))}
		for _, n := range r.client.nodes() {
			n.http.Transport = r.addNode()
		}
		r.fakeNode = r.nodes[0]
		r.client.Require(testNetwork, r.spec())
		r.client.SetValidators(testValidators)
		test(r)
	})
}

// addNode returns a healthy node of the next rank.
func (r *rig) addNode() *fakeNode {
	n := &fakeNode{
		rig: r, rank: byte(len(r.nodes)), network: testNetwork.GenesisValidatorsRoot, forks: []fork{{fuluVersion, 0}},
		status: ongoing, blockDelay: testSlot / 10, hung: nothing, calls: map[string]int{},
	}
	r.nodes = append(r.nodes, n)
	return n
}

// spec returns the chain spec by the first node's word.
func (r *rig) spec() duty.ChainSpec {
	return ok(newClaim(genesis{Time: uint32(r.genesis.Unix())}, r.nodes[0].spec(), nil)).Spec
}

// follow starts Follow, and ends it with all its requests when the test does.
func (r *rig) follow() {
	r.chain = ok(r.client.Chain(r.t.Context()))
	go r.client.Follow(r.t.Context(), r.chain, r.now, r)
	r.t.Cleanup(func() { time.Sleep(requestTimeout) })
}

func follow(t *testing.T, test func(*rig)) {
	several(t, 1, func(r *rig) {
		r.follow()
		test(r)
	})
}

func (r *rig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// at waits until so many slots after genesis, and then runs f.
func (r *rig) at(slots float64, f func()) {
	time.Sleep(time.Until(r.genesis.Add(time.Duration(slots * float64(testSlot)))))
	synctest.Wait()
	r.locked(f)
}

// expect checks that the listener has the head, and the duties of the node's branch.
func (r *rig) expect(slots float64, epochs ...duty.Epoch) {
	r.t.Helper()
	r.at(slots, func() {
		if r.head != duty.Slot(slots-0.1) {
			r.t.Errorf("at %v the head is %d", slots, r.head)
		}
		for _, e := range epochs {
			for _, kind := range []duty.Kind{duty.KindAttestation, duty.KindProposal} {
				if held := r.held[listID{kind, e}]; len(held) != 1 || held[0].Slot != r.chain.FirstSlot(e)+duty.Slot(r.branch) {
					r.t.Errorf("at %v the %v duties of epoch %d are %v", slots, kind, e, held)
				}
			}
		}
	})
}

func (r *rig) now() (t time.Time) {
	r.locked(func() { t = time.Now().Add(r.skew) })
	return t
}

func (r *rig) Head(s duty.Slot, root duty.Root) {
	r.locked(func() {
		if s < r.head {
			r.headFalls++
		}
		r.head = s
		r.root = root
	})
}

func (r *rig) Trouble(error) { r.locked(func() { r.troubles++ }) }

func (r *rig) PayloadStatus(duty.Root, bool) {}

func (r *rig) Misnamed([]tbls.PublicKey) {}

func (r *rig) Notice(_ slog.Level, text string) { r.locked(func() { r.notices += text + "\n" }) }

func (r *rig) Duties(k duty.Kind, e duty.Epoch, duties []duty.Duty) {
	r.locked(func() { r.held[listID{k, e}] = duties })
}

func (n *fakeNode) dependentRoot(e uint64) duty.Root { return duty.Root{1, byte(e), byte(n.branch)} }

func blockRoot(slot uint64) duty.Root { return duty.Root{byte(slot), 31: 1} }

func (n *fakeNode) latestBlock() uint64 {
	return n.blockBy(uint64(max(time.Since(n.rig.genesis)-n.blockDelay, 0) / testSlot))
}

// blockBy returns the slot of the last block up to a slot.
func (n *fakeNode) blockBy(slot uint64) uint64 {
	for n.empty[slot] {
		slot--
	}
	return slot
}

func (n *fakeNode) RoundTrip(request *http.Request) (*http.Response, error) {
	var body io.ReadCloser
	var err error
	status, header := http.StatusOK, http.Header{}
	n.rig.locked(func() {
		if body, err = n.answer(request); n.refusals > 0 {
			status, n.refusals = http.StatusServiceUnavailable, n.refusals-1
		} else if body != nil && n.liveness != nil && strings.Contains(request.URL.Path, "liveness") {
			status, body = n.liveness.status, io.NopCloser(bytes.NewReader(n.liveness.text))
		}
		if !n.undated {
			header.Set("Date", time.Now().Add(n.ahead).UTC().Format(http.TimeFormat))
		}
	})
	if n.lateHeaders && body != nil && onlyEvents(request.URL.Path) {
		stream := bufio.NewReader(body)
		_, err = stream.Peek(1)
		body = io.NopCloser(stream)
	}
	if body == nil && err == nil {
		<-request.Context().Done()
		err = request.Context().Err()
	}
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: status, Header: header, Body: body}, nil
}

func (n *fakeNode) answer(request *http.Request) (io.ReadCloser, error) {
	ctx, endpoint := request.Context(), request.URL.Path
	n.calls[path.Base(endpoint)]++
	switch {
	case n.hung(endpoint):
		return nil, nil
	case n.dead, n.failing && strings.Contains(endpoint, "duties"):
		return nil, errors.New("broken")
	case path.Base(endpoint) == "events":
		reader, writer := io.Pipe()
		context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
		go n.announce(ctx, writer, n.latestBlock()+1, n.buffer)
		return reader, nil
	case strings.Contains(endpoint, "duties"):
		return io.NopCloser(strings.NewReader(n.duties(endpoint))), nil
	}
	return io.NopCloser(strings.NewReader(string(encode(object{"data": n.data(request)})))), nil
}

func (n *fakeNode) spec() spec {
	return spec{
		SlotSeconds: 1, SlotsPerEpoch: 8, AggregateDue: 5000, SyncSize: uint16(n.syncSize), SyncPeriod: 2,
		Electra: &electraVersion, Fulu: &fuluVersion,
	}
}

func (n *fakeNode) data(request *http.Request) any {
	if strings.Contains(request.URL.Path, "liveness") {
		return []object{{"index": "0", "is_live": false}, {"index": "1", "is_live": true}}
	}
	if strings.Contains(request.URL.Path, "headers") {
		return n.header(path.Base(request.URL.Path))
	}
	switch path.Base(request.URL.Path) {
	case "genesis":
		return genesis{Time: uint32(n.rig.genesis.Add(n.genesisLater).Unix()), ValidatorsRoot: n.network}
	case "spec":
		return n.spec()
	case "fork_schedule":
		return n.forks
	case "syncing":
		slot := uint64((time.Since(n.rig.genesis) + n.ahead) / testSlot)
		head := min(n.latestBlock(), slot) // a node takes no block from its future
		if n.zeroDistance {
			slot = head
		}
		return object{"head_slot": number(head), "sync_distance": number(slot - head), "is_syncing": n.syncing, "is_optimistic": n.optimistic}
	case "validators":
		return []object{{"index": "1", "status": n.status, "validator": object{"pubkey": tbls.PublicKey{1}}}}
	case "attestation_data":
		slot := ok(strconv.ParseUint(request.URL.Query().Get("slot"), 10, 64))
		return duty.Attestation{Slot: duty.Slot(slot), Head: duty.Root{1, n.rank}}
	}
	return nil
}

// header returns the header of the head, or of the block with a root. Validator s proposes in slot s.
func (n *fakeNode) header(id string) object {
	slot := n.latestBlock()
	var root duty.Root
	if root.UnmarshalText([]byte(id)) == nil {
		slot = uint64(root[0])
	}
	message := object{"slot": number(slot), "proposer_index": number(slot), "parent_root": blockRoot(n.blockBy(max(slot, 1) - 1))}
	return object{"root": blockRoot(slot), "header": object{"message": message}}
}

// duties puts the validator in the sync committee of every second period.
func (n *fakeNode) duties(endpoint string) string {
	n.requests = append(n.requests, time.Since(n.rig.genesis))
	epoch := ok(strconv.ParseUint(path.Base(endpoint), 10, 64))
	root, list := n.dependentRoot(epoch), dutyJSON(1, 1, epoch*8+n.branch)
	if strings.Contains(endpoint, "proposer") {
		root = n.dependentRoot(epoch + 1)
	}
	if strings.Contains(endpoint, "sync") && epoch/2%2 == 1 {
		list = strings.Replace(list, "{", `{"validator_sync_committee_indices":["200"],`, 1)
	}
	return fmt.Sprintf(`{"dependent_root":"%v","data":[%s]}`, root, list)
}

func (n *fakeNode) announce(ctx context.Context, stream *io.PipeWriter, slot uint64, buffer int) {
	var held bytes.Buffer
	for ; ; slot++ {
		var delay time.Duration
		n.rig.locked(func() { delay = n.blockDelay })
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(n.rig.genesis.Add(time.Duration(slot)*testSlot + delay))):
		}
		if n.empty[slot] {
			continue
		}
		var event []byte
		n.rig.locked(func() {
			if n.dead {
				_ = stream.Close()
			} else if !n.hung("events") {
				event = encode(head{
					Slot: duty.Slot(slot), Block: blockRoot(slot), Optimistic: n.optimistic,
					PreviousRoot: n.dependentRoot(slot / 8), CurrentRoot: n.dependentRoot(slot/8 + 1),
				})
			}
		})
		if event == nil {
			return
		}
		fmt.Fprintf(&held, "event: head\ndata: %s\n\n", event)
		if buffer == 0 {
			_, _ = held.WriteTo(stream)
		} else if held.Len() >= buffer {
			_, _ = stream.Write(held.Next(held.Len() / buffer * buffer))
		}
	}
}

func (c *Client) SetValidators(validators []FollowedValidator) {
	c.SetFollowed(Followed{Listed: validators})
}
