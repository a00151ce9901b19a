package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// noDebts answers for what the builders owe. Ours pay at once.
func (s *server) noDebts(c *call) error {
	if c.view.dialect().listsNoDebts {
		return &apiError{Code: http.StatusNotFound, Message: "no such route"}
	}
	if !s.world.underGloas(c.view.headSlot()) {
		return errBeforeGloas
	}
	return c.sendState([]object{})
}

// builderPreferences is what a proposer tells one builder.
type builderPreferences struct {
	Proposer record.Hex      `json:"proposer_pubkey"`
	URL      string          `json:"url"`
	Auth     json.RawMessage `json:"auth"`
	Cap      *uint64         `json:"max_execution_payment,string"`
}

// tellBuilders answers as the builders do. Our builders' bids do not depend on what they were told.
func (s *server) tellBuilders(c *call) error {
	var list []builderPreferences
	if err := json.Unmarshal(c.body, &list); err != nil {
		return badRequest(err)
	}
	if c.request.Header.Get(versionHeader) == "" {
		return badRequest(errors.New(versionHeader + " is required"))
	}
	refusal := &apiError{Code: http.StatusBadRequest, Message: "some builders refused the preferences"}
	for i, entry := range list {
		if flaw := s.builderPreferencesFlaw(c.view, entry); flaw != "" {
			refusal.Failures = append(refusal.Failures, failure{i, flaw})
		}
	}
	if refusal.Failures != nil {
		return refusal
	}
	return nil
}

func (s *server) builderPreferencesFlaw(view View, entry builderPreferences) string {
	auth, err := s.network.Read(ethspec.BuilderAuth, entry.Auth)
	if err != nil {
		return err.Error()
	}
	proposal, ours := s.world.proposal(auth.Slot, view.at)
	switch {
	case entry.Cap == nil:
		return "it has no max_execution_payment"
	case auth.Slot < view.slot:
		return "its slot is past"
	case !ours || !bytes.Equal(s.keyIn(s.world.epochOf(auth.Slot), proposal.Validator), entry.Proposer):
		return "that key does not propose in that slot"
	}
	q := duty.Query{Slot: auth.Slot, Proposer: proposal.Validator}
	_, flaw := s.askBuilder(entry.URL, auth, q)
	return flaw
}
