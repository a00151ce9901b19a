package devnet

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// scriptedNode gives its present result to every request.
type scriptedNode struct {
	result string
	asked  int
}

func (n *scriptedNode) RoundTrip(*http.Request) (*http.Response, error) {
	n.asked++
	body := io.NopCloser(strings.NewReader(`{"result":` + n.result + `}`))
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: body}, nil
}

func TestAHostFetchesEachBodyOnceAndOnlyDuringTheDKG(t *testing.T) {
	node, cache := &scriptedNode{result: "[]"}, newLogCache("hub:1")
	cache.pass.Transport = node
	expect := func(topic duty.Root, block int, answer string, passes bool) {
		t.Helper()
		call := fmt.Sprintf(`{"id":7,"method":"eth_getLogs","params":[{"fromBlock":%d,"topics":["%v"]}]}`, block, topic)
		w, before := httptest.NewRecorder(), node.asked
		cache.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/operators/1", strings.NewReader(call)))
		if !strings.HasSuffix(w.Body.String(), answer+"}") || node.asked > before != passes {
			t.Errorf("got %s after %d requests", w.Body, node.asked-before)
		}
	}
	expect(anchor.BodyTopic, 1, "[]", true)
	node.result = `[{"data":1}]`
	expect(anchor.BodyTopic, 1, `[{"data":1}]`, true)
	expect(anchor.HeaderTopic, 1, `[{"data":1}]`, true)
	node.result = `[{"data":2}]`
	expect(anchor.BodyTopic, 1, `"id":7,"result":[{"data":1}]`, false)
	expect(anchor.BodyTopic, 2, `[{"data":2}]`, true)
	expect(anchor.HeaderTopic, 1, `[{"data":2}]`, true)
	cache.end()
	expect(anchor.BodyTopic, 1, `[{"data":2}]`, true)
}
