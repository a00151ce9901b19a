package interop

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	committeeSize = 4
	sharingMember = 1 // a plain client uses this member's node too
)

// A holding is a range of validators that one client runs.
type holding struct {
	name       string
	first, end index
}

func (h holding) has(i index) bool { return h.first <= i && i < h.end }

// Validator 0 proposes all of epochs 0 and 1, so the client on the home node has it.
var (
	atHome     = holding{"plain, on the home node", 0, 128}
	ourHolding = holding{"ours", 128, 192}
	sharing    = holding{"plain, on a member's node", 192, 224}
	alone      = holding{"plain, on a node of its own", 224, 256}
)

// runBesidePlainClients asks whether a committee earns what a plain validator client earns.
//
// Each of four members has a beacon node of its own, which gets its blocks late from the home node.
// One plain client shares a member's node. Another has a fifth node, which is exactly as late as that one.
func runBesidePlainClients(ctx context.Context, o Options, s *site) ([]finding, error) {
	net, err := startHome(ctx, s, o, int(alone.end))
	if err != nil {
		return nil, err
	}
	var lags []lag
	for _, least := range o.Lags {
		lags = append(lags, lag{least: least, jitter: o.Jitter, seed: rand.Uint64()})
	}
	lags = append(lags, lags[sharingMember])
	var lagging []laggingNode
	var nodes []node
	for i, l := range lags {
		started, err := net.startLaggingNode(ctx, fmt.Sprint("node-", i+1), l)
		if err != nil {
			return nil, err
		}
		lagging, nodes = append(lagging, started), append(nodes, started.node)
	}

	ours := &operators{network: net, program: o.Splitkey}
	var nodeFlags [][]string
	for _, at := range nodes[:committeeSize] {
		nodeFlags = append(nodeFlags, at.flags())
	}
	err = ours.beforeGenesis(ctx, func() error {
		if err := ours.formPool(ctx, net.home.flags(), nodeFlags); err != nil {
			return err
		}
		return ours.importKeys(ctx, ourHolding.first, ourHolding.end, "--size=4", "--no-history")
	})
	if err != nil {
		return nil, err
	}
	for _, l := range lagging {
		if err := l.callHome(ctx); err != nil {
			return nil, err
		}
	}
	for h, at := range map[holding]node{atHome: net.home, sharing: nodes[sharingMember], alone: nodes[committeeSize]} {
		name := fmt.Sprint("client-", h.first)
		if _, err := net.startClient(ctx, name, at, h.first, h.end, otherFeeRecipient); err != nil {
			return nil, err
		}
	}
	if time.Now().After(net.genesis) {
		return nil, errNotReady
	}
	s.say("Ready %v before genesis: %d epochs of %v slots, and one more for their rewards",
		time.Until(net.genesis).Round(time.Second), o.Epochs, o.Slot)

	e := &earnings{evidence: evidence{slots: duty.Slot(o.Epochs * slotsPerEpoch)}, lags: lags}
	if err := e.watch(ctx, net, nodes); err != nil {
		return nil, err
	}
	if err := e.gather(ctx, net.home); err != nil {
		return nil, err
	}
	signing := outcome("operators", ours.allSign(ctx), "all sign at the end, and none has a validator that awaits an epoch plan")
	return append(e.judge(), signing), nil
}

// earnings is what the nodes say of a run beside plain clients.
type earnings struct {
	evidence
	lags []lag

	homeHeads map[duty.Slot]time.Time   // when the home node announced each head
	heads     []map[duty.Slot]time.Time // the same, for each lagging node
	votes     []vote
}

// A vote is one validator's attestation duty, with what the chain paid for it, in Gwei. A penalty is negative.
type vote struct {
	slot      duty.Slot
	Validator index `json:"validator_index"`
	Head      int64 `json:",string"`
	Target    int64 `json:",string"`
	Source    int64 `json:",string"`
}

// watch notes when each node announces each head, until the chain has paid for the last measured epoch.
func (e *earnings) watch(ctx context.Context, net *network, lagging []node) error {
	group, ctx := errgroup.WithContext(ctx)
	listening, stopListening := context.WithCancel(ctx)
	defer stopListening()
	listenTo := func(at node) map[duty.Slot]time.Time {
		announced := map[duty.Slot]time.Time{}
		hear := func(data []byte) error {
			var head struct {
				Slot duty.Slot `json:",string"`
			}
			err := json.Unmarshal(data, &head)
			if announced[head.Slot].IsZero() {
				announced[head.Slot] = time.Now()
			}
			return err
		}
		group.Go(func() error { return at.events(listening, hear, "head") })
		return announced
	}
	e.homeHeads = listenTo(net.home)
	for _, at := range lagging {
		e.heads = append(e.heads, listenTo(at))
	}
	group.Go(func() error {
		defer stopListening()
		return net.follow(ctx, net.home, e.slots+slotsPerEpoch+1)
	})
	return group.Wait()
}

// gather reads the duties, the blocks and the rewards.
// It leaves out the rewards of epoch 0, in which the clients first learn their duties.
func (e *earnings) gather(ctx context.Context, at node) error {
	if err := e.gatherDuties(ctx, at); err != nil {
		return err
	}
	for epoch := 1; epoch < int(e.slots/slotsPerEpoch); epoch++ {
		slotOf := map[index]duty.Slot{}
		for _, c := range e.committees[epoch*slotsPerEpoch:][:slotsPerEpoch] {
			for _, v := range c.Validators {
				slotOf[v] = c.Slot
			}
		}
		var paid struct {
			Votes []vote `json:"total_rewards"`
		}
		path := fmt.Sprint("/eth/v1/beacon/rewards/attestations/", epoch)
		if err := at.ask(ctx, http.MethodPost, path, []byte("[]"), &paid); err != nil {
			return err
		}
		for _, v := range paid.Votes {
			v.slot = slotOf[v.Validator]
			e.votes = append(e.votes, v)
		}
	}
	return nil
}
