package beacon

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// answerAllowance is what parsing any answer may allocate, whatever its length.
const answerAllowance = 1 << 20

// A node may be hostile, and may send 33 MiB for a block.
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

func TestABlockOfAnyForkIsMeasuredBeforeItIsDecoded(t *testing.T) {
	ssz := http.Header{"Content-Type": {contentSSZ}}
	for _, parse := range []parser{parseBlock, parseBidBlock} {
		for want, answer := range map[string]queryAnswer{
			"values":          {body: bytes.Repeat([]byte(`"0x00",`), maxBlockValues+1), header: http.Header{}},
			"the links carry": {body: make([]byte, duty.MaxBlock+1), header: ssz},
		} {
			if _, err := parse.run(answer); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("want a refusal with %q, got %v", want, err)
			}
		}
	}
}

// Each takes seven times its size while it is decoded, and all our nodes may send one at once.
func TestHugeAnswersAreDecodedOneAtATime(t *testing.T) {
	tier.RealTime(t)
	var decoding atomic.Int32
	honestDone := make(chan struct{})
	slow := parser(func(queryAnswer) (duty.Value, error) {
		if decoding.Add(1) > 1 {
			t.Error("two are being decoded")
		}
		defer decoding.Add(-1)
		<-honestDone
		time.Sleep(10 * time.Millisecond)
		return nil, http.ErrBodyNotAllowed
	})
	huge := queryAnswer{body: make([]byte, maxBlockAnswer), header: http.Header{}}
	var fallbacks sync.WaitGroup
	for range 4 {
		fallbacks.Go(func() { _, _ = slow.run(huge) })
	}
	for decoding.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	// These wait for none of them: the largest block in SSZ, and one with 21 blobs in JSON.
	_, _ = parser(parseBlock).run(queryAnswer{body: make([]byte, duty.MaxBlock), header: http.Header{"Content-Type": {contentSSZ}}})
	_, _ = parser(parseBlock).run(queryAnswer{body: make([]byte, 10<<20), header: http.Header{}})
	close(honestDone)
	fallbacks.Wait()
}
