package beacon

import (
	"net/http"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestANodesRefusalShowsNoKeyOfABuilder(t *testing.T) {
	tier.RealTime(t)
	const builder = "https://builder.example/?key=hunter2"
	c := replay(t)
	n := c.nodes()[0]
	c.noteBuilder(n, builder, &refusal{http.StatusBadRequest, []byte("cannot reach " + builder)})
	if answer := n.noBuilder(0); strings.Contains(answer, "hunter2") || !strings.Contains(answer, "builder.example") {
		t.Errorf("the status shows %q", answer)
	}
}
