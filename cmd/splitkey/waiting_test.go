package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestWhatWaitsIsNotCalledMissing(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.runOperators("a", "b", "c", "d")
	s.formPool("p", "a", "b", "c", "d")
	s.ok("pool plan --dir p --validators 2", "")
	s.ok("pool create --dir p"+guardianOf("p"), "")
	var written []deposit.Data
	s.must(json.Unmarshal([]byte(s.read("p/deposits/1/deposit_data.json")), &written))
	var queue beacon.DepositQueue
	for _, d := range written { // so the second has a void signature
		queue = append(queue, beacon.QueuedDeposit{PublicKey: d.PublicKey, Credentials: d.Credentials, Gwei: d.Gwei, Signature: written[0].Signature})
	}
	entries, err := json.Marshal(queue)
	s.must(err)
	node := s.gate(func(r *http.Request) (int, string) {
		if strings.HasSuffix(r.URL.Path, "/pending_deposits") {
			return http.StatusOK, fmt.Sprintf(`{"data":%s}`, entries)
		}
		return 0, ""
	})
	s.ok("pool status --dir p --beacon "+node, "1 with a deposit in the chain's queue, 1 not deposited")

	customer := "0x" + strings.Repeat("c5", 20)
	s.ok("pool delay --dir p 1h"+guardianOf("p"), "")
	s.ok("pool withdrawal-address --dir p "+customer+guardianOf("p"), "WAITING")
	s.fails("pool plan --dir p --validators 1 --withdrawal-address "+customer, "still waits for the pool's delay")
}

func TestAnExitThatWasSentAlreadyIsNoFailure(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	node := s.gate(func(r *http.Request) (int, string) {
		switch isExits := strings.HasSuffix(r.URL.Path, "/voluntary_exits"); {
		case isExits && r.Method == http.MethodPost:
			return http.StatusBadRequest, "raw words"
		case isExits:
			return http.StatusOK, `{"data":[{"message":{"epoch":"0","validator_index":"2"}}]}`
		case strings.HasSuffix(r.URL.Path, "/validators"):
			return http.StatusOK, `{"data":[{"index":"1","status":"active_exiting"},{"index":"3","status":"active_ongoing"}]}`
		}
		return 0, ""
	})
	for index := 1; index <= 3; index++ {
		s.write(fmt.Sprint(index), fmt.Sprintf(`{"message":{"epoch":"0","validator_index":"%d"},"signature":"0x%s"}`,
			index, strings.Repeat("aa", 96)))
	}
	if said := s.run("pool broadcast --yes 1 2 --beacon "+node, "Passed over 2 validators", false); strings.Contains(said, "raw") {
		t.Error(said)
	}
	s.fails("pool broadcast --yes 1 2 3 --beacon "+node, "refused 1 exit;")
}
