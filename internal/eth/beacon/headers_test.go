package beacon

import (
	"bytes"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// prysmsHeader is Prysm's answer with the header of a slot, as the answer to a request for the block with an id.
func prysmsHeader(t *testing.T, slot, id string) exchange {
	return exchange{Method: "GET", URI: "/eth/v1/beacon/headers/" + id, Resp: captured(t, "header_"+slot+".json")}
}

func rootOfPrysmsBlock(t *testing.T, slot string) string {
	return ok(parseData[struct{ Root duty.Root }](captured(t, "header_"+slot+".json"))).Root.String()
}

func TestHistoryFollowsPrysmsHeadersBack(t *testing.T) {
	tier.RealTime(t)
	root98, root99 := rootOfPrysmsBlock(t, "98"), rootOfPrysmsBlock(t, "99")
	client := replay(t, prysmsHeader(t, "100", headID), prysmsHeader(t, "99", root99), prysmsHeader(t, "98", root98))
	blocks, err := client.History().Since(t.Context(), 98)
	if err != nil || len(blocks) != 3 || blocks[2].Root.String() != root98 || blocks[2].Proposer != 37 {
		t.Errorf("got %+v: %v", blocks, err)
	}
}

func TestHistoryRefusesAChainThatCannotBe(t *testing.T) {
	tier.RealTime(t)
	root99 := rootOfPrysmsBlock(t, "99")
	withSlot := func(e exchange, from, to string) exchange {
		e.Resp = bytes.Replace(e.Resp, []byte(`"slot":"`+from), []byte(`"slot":"`+to), 1)
		return e
	}
	head := prysmsHeader(t, "100", headID)
	for want, exchanges := range map[string][]exchange{
		"far ahead":            {withSlot(head, "100", "100000")},
		"a parent of slot 100": {head, withSlot(prysmsHeader(t, "99", root99), "99", "100")},
		"another block":        {head, prysmsHeader(t, "98", root99)},
	} {
		_, err := replay(t, exchanges...).History().Since(t.Context(), 98)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
