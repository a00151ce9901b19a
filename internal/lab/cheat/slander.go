package cheat

import (
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Slander is what a cheat's log calls its answers to ListSuspects.
const Slander = "slander of every operator"

// slander says that every operator of our pools has been a cheat for a year.
func (c *cheat) slander(_ keyapi.None, answer *keyapi.Suspects) trick {
	const year = 365 * 24 * time.Hour
	*answer = keyapi.Suspects{}
	for _, pool := range c.Logs.Pools() {
		log := c.Logs.Head(pool)
		if log == nil {
			continue
		}
		for id := range log.Operators {
			answer.Suspects = append(answer.Suspects, keyapi.Suspect{Operator: id, For: year, Cheat: true})
		}
	}
	c.log.Info("cheating", "by", Slander)
	return Slander
}

// accuseAnybody signs every accusation, whatever the honest key manager has said.
func (c *cheat) accuseAnybody(r keyapi.Request) ([]byte, error) {
	var response keyapi.Response
	for _, question := range r.Questions {
		accusation, err := codec.Unmarshal[poolstate.Accusation](question)
		if err != nil {
			return nil, err
		}
		signature := manifest.Sign(c.identity, accusation.Digest())
		response.Results = append(response.Results, keyapi.Result[codec.Raw]{Answer: codec.Marshal(signature)})
	}
	return keyapi.ResponseFormat.Encode(&response), nil
}
