package beacon

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

// proposesTwice has validator 1 propose in the first slot of epoch 1 too.
type proposesTwice struct{ preparedNode }

func (n proposesTwice) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := n.preparedNode.RoundTrip(request)
	if err == nil && strings.HasSuffix(request.URL.Path, "/proposer/1") {
		duties := strings.Replace(string(ok(io.ReadAll(response.Body))), dutyJSON(1, 1, 15), dutyJSON(1, 1, 8), 1)
		response.Body, response.ContentLength = io.NopCloser(strings.NewReader(duties)), -1
	}
	return response, err
}

// Prysm orders the next payload as soon as it has imported a slot's block.
func TestAProposerOfTwoSlotsHasItsNewFeeRecipientToldEarlyInTheFirst(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.branch = 7
		n := preparedNode{r.fakeNode, recipients{}}
		followThrough(r, proposesTwice{n}, 0, 1)
		n.expect(7.19, recipients{0: 2, 1: 1}) // the first block may still be asked for
		r.client.noteBlockBuilt(7)
		n.expect(7.2, recipients{0: 2, 1: 2})
	})
}
