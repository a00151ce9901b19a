package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestTheGuideNamesTheCommandThatSetupAsksForWithoutTheContracts(t *testing.T) {
	tier.RealTime(t)
	guide, err := os.ReadFile("../../docs/getting-started.md")
	s := newShell(t)
	s.must(err)
	s.beacon = s.proxy(func(w http.ResponseWriter, r *http.Request) bool {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		isForAContract := regexp.MustCompile(`"eth_(call|getCode)"`).Match(body)
		if isForAContract {
			fmt.Fprint(w, `{"jsonrpc": "2.0", "result": "0x"}`)
		}
		return isForAContract
	})
	_, setup := s.startSetup("")
	<-setup.ended

	_, section, _ := strings.Cut(string(guide), "\n## Set up a pool")
	const step = "`splitkey pool deploy"
	if !strings.Contains(fmt.Sprint(setup.err), step) || !strings.Contains(section, step) {
		t.Errorf("both the guide and setup must name %s`. Setup ended in: %v", step, setup.err)
	}
}
