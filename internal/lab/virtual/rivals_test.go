package virtual_test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestRival(t *testing.T) {
	if os.Getenv("SCENARIO") == "" {
		t.Skip("set SCENARIO and SK_RIVAL")
	}
	r := virtual.Run(t, virtual.Options{File: os.Getenv("SCENARIO")}, nil).Report
	out, _ := json.Marshal([]any{r.Possible, r.Possible - r.LandedPossible, r.RightHead, r.Latency, r.StressedLatency})
	fmt.Println("REPORT", string(out))
}
