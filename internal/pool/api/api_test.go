package api

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

const two = `{"count": 2}`

var anExit = fmt.Sprintf(`{"pubkeys": ["%v"]}`, tbls.PublicKey{1})

func TestSample(t *testing.T) { samples.CheckFilled(t, jobFormat) }

func TestOnlyTheAPITokenOrdersOrSeesWork(t *testing.T) {
	withService(t, func(s *service) {
		asBrowser := httptest.NewRequestWithContext(s.Context(), http.MethodGet, "/", nil)
		asBrowser.SetBasicAuth("anybody", apiToken)
		for pattern := range routes {
			line := strings.Replace(pattern, "{id}", idOf("a"), 1)
			for _, header := range []http.Header{{}, bearing("", "a"), bearing(readToken, "a"), bearing(apiToken+"s", "a"), asBrowser.Header} {
				s.ask(http.StatusUnauthorized, line, two, header)
			}
		}
		for _, o := range operations {
			if o.token() == "either" {
				s.ask(http.StatusUnauthorized, o.pattern, "", bearing(""))
				s.ask(http.StatusOK, o.pattern, "", bearing(readToken))
				s.ask(http.StatusOK, o.pattern, "", bearing(apiToken))
			}
			for _, q := range o.query {
				if q.name != "id" { // so the handler does read it
					s.ask(http.StatusBadRequest, o.pattern+"?"+q.name+"=nonsense", "", bearing(apiToken))
				}
			}
		}
		s.ask(http.StatusOK, descriptionRoute, "", http.Header{})
		s.get("/v1/delegations")
		s.handler = Handler(Config{}, views())
		s.ask(http.StatusForbidden, "POST /v1/validators", two, bearing("", "a"))
		s.expectBegun("")
	})
}

func TestBadRequestsStartNoJob(t *testing.T) {
	withService(t, func(s *service) {
		for _, body := range []string{
			``, `null`, `[]`, `{`, two + two, `{"count": 0}`, `{"count": -1}`, `{"count": 2049}`, `{"count": "2"}`, `{"count": 1.5}`,
			`{"count": 1, "size": 5}`, `{"count": 1, "amount_gwei": 32}`, `{"count": 1, "amount_gwei": 33000000000}`,
			`{"count": 1, "withdrawal": "0x11"}`, `{"count": 1, "withdrawal_address": ""}`,
			`{"count": 1, "withdrawal_address": "0x` + strings.Repeat("0", 40) + `"}`,
			`{"count": 1, "fee_recipient": "0x` + strings.Repeat("1", 40) + `"}`, `{"count": 1, "graffiti": "` + strings.Repeat("é", 17) + `"}`,
		} {
			s.refuses(BadRequest, "POST /v1/validators", body, "a")
		}
		key := tbls.PublicKey{1}
		for _, body := range []string{
			`{}`, `{"pubkeys": [], "send": true}`, `{"pubkeys": [null]}`, `{"pubkeys": ["0x12"]}`, fmt.Sprintf(`{"pubkeys": ["%v", "%[1]v"]}`, key),
			fmt.Sprintf(`{"pubkeys": ["%v"], "send": true, "first_index": 0}`, key),
		} {
			s.refuses(BadRequest, "POST /v1/exits", body, "a")
		}
		for _, keys := range [][]string{nil, {""}, {"../a"}, {"a", "b"}, {strings.Repeat("a", 129)}} {
			s.refuses(BadRequest, "POST /v1/validators", two, keys...)
		}
		s.refuses(TooLarge, "POST /v1/validators", two+strings.Repeat(" ", mostBodyBytes), "a")
		s.refuses(NotFound, "GET /v1/jobs/key.vault/deposits", "")
		s.expectBegun("")
	})
}

func TestTheLargestRequestFits(t *testing.T) {
	withService(t, func(s *service) {
		var keys []string
		for i := range mostValidators {
			keys = append(keys, fmt.Sprintf("\n        %q", tbls.PublicKey{1, byte(i), byte(i >> 8)}))
		}
		s.post("/v1/exits", "a", `{"pubkeys": [`+strings.Join(keys, ",")+`]}`)
	})
}

func TestARepeatedRequestGetsTheSameJobAndDeposits(t *testing.T) {
	withService(t, func(s *service) {
		var racing sync.WaitGroup
		for range 8 {
			racing.Go(func() {
				r := httptest.NewRequestWithContext(s.Context(), http.MethodPost, "/v1/validators", strings.NewReader("\ufeff"+two))
				r.Header = bearing(apiToken, `"a"`)
				s.handler.ServeHTTP(httptest.NewRecorder(), r)
			})
		}
		racing.Wait()
		job := s.expectState(s.post("/v1/validators", "a", `{"amount_gwei":32000000000,"count":2}`), Running)
		s.refuses(NotDone, "GET /v1/jobs/"+job.ID+"/deposits", "")
		s.endJob(nil)
		deposits := s.get("/v1/jobs/" + job.ID + "/deposits")

		s.restart()
		s.refuses(Conflict, "POST /v1/validators", `{"count": 3}`, "a")
		s.refuses(Conflict, "POST /v1/exits", anExit, "a")
		s.refuses(NotFound, "GET /v1/jobs/"+job.ID+"/exits", "")
		again := s.expectState(s.post("/v1/validators", "a", two), Done)
		if again.ID != job.ID || len(again.PublicKeys) != 2 || !bytes.Equal(deposits, s.get("/v1/jobs/"+job.ID+"/deposits")) {
			s.Errorf("the repeat has given %+v, or other deposits", again)
		}
		s.expectBegun("a")
	})
}

func TestJobsOutlastARestartAndExitsGoFirst(t *testing.T) {
	withService(t, func(s *service) {
		s.post("/v1/validators", "a", two)
		s.post("/v1/validators", "b", two)
		exit := s.expectState(s.post("/v1/exits", "c", anExit), Queued)
		s.restart()
		for range 3 {
			s.endJob(nil)
		}
		s.expectBegun("a c a b")
		if page := decoded[Jobs](s.get("/v1/jobs?state=done&offset=1&limit=1")); page.Matches != 3 || len(page.Jobs) != 1 || page.Jobs[0].Name != "b" {
			s.Errorf("the list is %+v", page)
		}
		signature := []byte("abcdefabcdef")
		if !bytes.Contains(s.get("/v1/jobs/"+exit.ID+"/exits"), signature) || bytes.Contains(must(os.ReadFile(s.fileOf(exit))), signature) {
			s.Error("the exit is not served, or lies open on the disk")
		}
	})
}

func (s *service) fileOf(job Job) string { return filepath.Join(s.dir, Dir, job.ID+jobSuffix) }

func TestOnlyARepeatTakesAFailedJobUpAgain(t *testing.T) {
	withService(t, func(s *service) {
		job := s.post("/v1/validators", "a", two)
		s.endJob(fmt.Errorf("%w \xff", poolstate.ErrNotDelegated))
		s.restart()
		if failed := s.expectState(job, Stopped); failed.Problem.Code != NotDelegated || failed.PublicKeys != nil {
			s.Errorf("the job is %+v", failed)
		}
		s.refuses(NotDone, "GET /v1/jobs/"+job.ID+"/deposits", "")
		s.expectBegun("a")
		s.post("/v1/validators", "a", two)
		s.endJob(nil)
		s.expectState(job, Done)
	})
}

func TestNothingIsConfirmedThatIsNotOnDisk(t *testing.T) {
	withService(t, func(s *service) {
		job := s.post("/v1/validators", "a", two)
		blocked := []string{s.fileOf(job), s.fileOf(Job{ID: idOf("b")})}
		for _, path := range blocked {
			must(0, errors.Join(os.RemoveAll(path), os.MkdirAll(filepath.Join(path, "in the way"), 0o700)))
		}
		s.refuses(Failed, "POST /v1/validators", two, "b")
		s.refuses(NotFound, "GET /v1/jobs/"+idOf("b"), "")
		s.endJob(nil)
		s.expectState(job, Running)
		must(0, os.RemoveAll(blocked[0]))
		time.Sleep(2 * retryPause)
		s.expectState(job, Done)
	})
}

func TestTheJobsOpenOnlyOnceWholeAndWithTheirPassword(t *testing.T) {
	withService(t, func(s *service) {
		job := s.post("/v1/exits", "a", anExit)
		if _, err := OpenQueue(s.dir, password, vault.Light); !errors.Is(err, disk.ErrLocked) {
			s.Errorf("a second service: %v", err)
		}
		s.stop()
		if _, err := OpenQueue(s.dir, vault.PasswordOf("another password"), vault.Light); !errors.Is(err, vault.ErrPassword) {
			s.Errorf("another password: %v", err)
		}
		planted := s.fileOf(Job{ID: idOf("b")})
		must(0, os.Rename(s.fileOf(job), planted))
		if _, err := OpenQueue(s.dir, password, vault.Light); err == nil || !strings.Contains(err.Error(), planted) {
			s.Errorf("a planted job: %v", err)
		}
	})
}

func TestAFullQueueOfCreationsStillTakesAnExit(t *testing.T) {
	q := must(OpenQueue(t.TempDir(), password, vault.Light))
	defer func() { must(0, q.Close()) }()
	for range mostQueued {
		q.inOrder = append(q.inOrder, &storedJob{Kind: Create})
	}
	if _, err := q.submit("a", Create, nil); err == nil || problemOf(err).Code != Busy {
		t.Errorf("one more creation: %v", err)
	}
	must(q.submit("b", Exit, nil))
}

func FuzzRequests(f *testing.F) {
	f.Add(two)
	f.Add(anExit)
	f.Fuzz(func(t *testing.T, body string) {
		read := func(body []byte, into interface{ normalise() error }) ([]byte, error) {
			return readRequest(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(body)), into)
		}
		for _, pair := range [][2]interface{ normalise() error }{{new(CreateRequest), new(CreateRequest)}, {new(ExitRequest), new(ExitRequest)}} {
			if stored, err := read([]byte(body), pair[0]); err == nil && !bytes.Equal(must(read(stored, pair[1])), stored) {
				t.Errorf("%s is another request once it is stored", stored)
			}
		}
	})
}
