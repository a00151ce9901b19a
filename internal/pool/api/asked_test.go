package api

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/mandate"
)

func TestOnlyARepeatOfAFailedJobCountsAsANewRequest(t *testing.T) {
	withService(t, func(s *service) {
		post := func() mandate.Moment {
			defer time.Sleep(time.Minute)
			s.post("/v1/validators", "a", `{"count": 1}`)
			return mandate.MomentOf(time.Now())
		}
		first := post()
		post()
		s.restart()
		s.endJob(errors.New("a member is down"))
		second := post()
		s.restart()
		if want := []mandate.Moment{first, first, second, second}; !slices.Equal(s.asked, want) {
			t.Errorf("the work was asked for at %v, want %v", s.asked, want)
		}
	})
}
