package beacon

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

// answerAllowance is what parsing any answer may allocate, whatever its length.
const answerAllowance = 1 << 20

// A node may be hostile, and may send 48 MiB for a block.
func TestADenseAnswerTakesLittleMemory(t *testing.T) {
	source := dutySource{chain: &duty.Chain{SlotsPerEpoch: 4}, validatorSet: newValidatorSet(testValidators)}
	for name, parse := range map[string]func(body []byte){
		"GET_eth_v3_validator_blocks": func(body []byte) {
			_, _ = parser(parseBlock).run(queryAnswer{body: body, header: http.Header{}})
		},
		"POST_eth_v1_validator_duties_sync": func(body []byte) {
			_, _ = source.parse(listID{duty.KindSyncMessage, 1}, 4, 7, body)
		},
		"GET_eth_v1_config_fork_schedule": func(body []byte) { _, _ = parseData[[]fork](body) },
	} {
		var compact bytes.Buffer
		if err := json.Compact(&compact, capturedExchange(t, name).Resp); err != nil {
			t.Fatal(err)
		}
		for _, dense := range allocation.DenseJSON(compact.Bytes(), 50_000) {
			allocation.CheckWith(t, answerAllowance, dense, func() { parse(dense) })
		}
	}
}
