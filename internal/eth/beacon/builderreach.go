package beacon

import (
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file finds a node that reaches no builder. Such a node builds every block itself, and says nothing of that.
// It shows only in the requests that the node must pass on: registrations, and from Gloas on a builder's preferences.

const builderPreferencesPath = "/eth/v1/validator/builder_preferences"

// How many epochs a node's answer counts for. Registrations are sent in each epoch, and proposals may be days apart.
const (
	registrationWordEpochs = 2
	preferencesWordEpochs  = 225
)

func passesToBuilders(r request) bool {
	return r.path == registrationsPath || r.path == builderPreferencesPath
}

// builderWord is a node's last answer to a request for one builder.
type builderWord struct {
	refusal error // nil if the builder was told
	until   duty.Epoch
}

// noteBuilder takes a node's answer to a request for the builder at a URL, or for its own relays if that is empty.
func (c *Client) noteBuilder(n *node, builder string, err error) {
	refused, answered := errors.AsType[*refusal](err)
	if err != nil && (!answered || refused.status == http.StatusServiceUnavailable || refused.status == http.StatusGone) {
		return // that is about the node or the fork, and not about a builder
	}
	now := c.presentEpoch()
	word := builderWord{until: now + preferencesWordEpochs}
	if builder == "" {
		word.until = now + registrationWordEpochs
	}
	if answered {
		secrets, _ := parseAddress(builder) // the status shows the answer, which may repeat a key in the builder's URL
		word.refusal = &refusal{refused.status, secrets.mask(refused.text)}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.builderWords, func(_ string, w builderWord) bool { return w.until < now })
	n.builderWords[builder] = word
}

// noBuilder returns a node's answer if it has lately reached none of the builders that it was to tell, or else "".
func (n *node) noBuilder(now duty.Epoch) (answer string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, builder := range slices.Sorted(maps.Keys(n.builderWords)) {
		switch word := n.builderWords[builder]; {
		case word.until < now:
		case word.refusal == nil:
			return ""
		default:
			answer = word.refusal.Error()
		}
	}
	return answer
}

// presentEpoch needs the chain.
func (c *Client) presentEpoch() duty.Epoch {
	chain := c.chain.Load()
	slot, _ := chain.SlotAt((*c.wall.Load())())
	return chain.EpochOf(slot)
}
