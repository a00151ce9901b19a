package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

const (
	// Dir is where a pool's folder has the jobs.
	Dir = "jobs"
	// KeyFile, in Dir, has the secret that encrypts them.
	KeyFile = "key.vault"

	mostQueued = 1000
	retryPause = 2 * time.Second
)

// Kind says what a job does.
type Kind string

// The kinds of job.
const (
	Create Kind = "create" // makes validators and their deposits
	Exit   Kind = "exit"   // has exits signed
)

// State says how far a job has come.
type State string

// The states of a job.
const (
	Queued  State = "queued"  // jobs run one at a time, exits first
	Running State = "running" // a restart of the service takes it up again
	Done    State = "done"    // its result can be fetched, and never changes
	Stopped State = "failed"  // the same request queues it again, and it goes on where it stopped
)

var states = []State{Queued, Running, Done, Stopped}

// Job is the work for one idempotency key.
type Job struct {
	ID         string           `json:"id"`
	Name       string           `json:"idempotency_key"`
	Kind       Kind             `json:"kind"`
	State      State            `json:"state"`
	Step       string           `json:"step,omitempty"` // what a running job is doing, for a person
	Created    time.Time        `json:"created"`
	Ended      time.Time        `json:"ended,omitzero"`
	PublicKeys []tbls.PublicKey `json:"pubkeys,omitempty"` // of its deposits or exits, in their order. A validator that is leaving already gets no exit
	Problem    *Problem         `json:"error,omitempty"`
}

// Queue is a folder's jobs.
type Queue struct {
	files files
	lock  io.Closer
	added chan struct{}

	mu      sync.Mutex
	inOrder []*storedJob
	byID    map[string]*storedJob
	running *storedJob
	step    string
}

// OpenQueue reads the jobs of a pool's folder, and holds them until Close. It leaves the folder itself unlocked.
func OpenQueue(poolDir string, password vault.Password, cost vault.Cost) (*Queue, error) {
	q := &Queue{files: files{dir: filepath.Join(poolDir, Dir)}, added: make(chan struct{}, 1), byID: map[string]*storedJob{}}
	err := os.MkdirAll(q.files.dir, 0o700)
	if err == nil {
		q.lock, err = disk.Lock(q.files.dir)
	}
	if err != nil {
		return nil, err
	}
	secret, err := folder.JobsSecret(filepath.Join(q.files.dir, KeyFile), password, cost)
	if err == nil {
		q.files.cipher, err = chacha20poly1305.NewX(secret)
	}
	if err == nil {
		q.inOrder, err = q.files.loadAll()
	}
	if err != nil {
		return nil, errors.Join(err, q.Close())
	}
	slices.SortFunc(q.inOrder, func(a, b *storedJob) int { return cmp.Compare(a.Number, b.Number) })
	for _, job := range q.inOrder {
		q.byID[idOf(job.Name)] = job
	}
	return q, nil
}

// Close lets another service open the jobs. Run must have returned.
func (q *Queue) Close() error { return q.lock.Close() }

// submit returns the job of an idempotency key. A new one, or one that had failed, is on disk and queued by then.
func (q *Queue) submit(name string, kind Kind, request []byte) (Job, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	job := q.byID[idOf(name)]
	switch {
	case job != nil && (job.Kind != kind || !bytes.Equal(job.Request, request)):
		return Job{}, Conflict.errorf("this idempotency key is that of another request, whose job is %s", idOf(name))
	case job != nil && job.Problem == nil:
		return q.describe(job), nil
	case len(q.waiting(kind)) >= mostQueued:
		return Job{}, Busy.errorf("%d jobs of this kind wait already", mostQueued)
	}
	queued := storedJob{Name: name, Number: 1, Kind: kind, Request: request, Created: mandate.MomentOf(time.Now())}
	if job != nil {
		queued.Repeated = max(queued.Created, job.Created+1, job.Repeated+1) // it names the order, so it must differ
		queued.Number, queued.Created = job.Number, job.Created
	} else if len(q.inOrder) > 0 {
		queued.Number += q.inOrder[len(q.inOrder)-1].Number
	}
	if err := q.files.save(&queued); err != nil {
		return Job{}, fmt.Errorf("the job cannot be stored; repeat the request: %w", err)
	}
	if job == nil {
		job = new(storedJob)
		q.inOrder, q.byID[idOf(name)] = append(q.inOrder, job), job
	}
	*job = queued
	select {
	case q.added <- struct{}{}:
	default:
	}
	return q.describe(job), nil
}

// waiting returns the jobs of a kind that have not ended, oldest first. The caller holds the lock.
func (q *Queue) waiting(kind Kind) (jobs []*storedJob) {
	for _, job := range q.inOrder {
		if job.Ended == 0 && job.Kind == kind {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// stateOf and describe need the lock.
func (q *Queue) stateOf(job *storedJob) State {
	switch {
	case job == q.running:
		return Running
	case job.Problem != nil:
		return Stopped
	case job.Ended != 0:
		return Done
	}
	return Queued
}

func (q *Queue) describe(job *storedJob) Job {
	shown := Job{
		ID: idOf(job.Name), Name: job.Name, Kind: job.Kind, State: q.stateOf(job), Created: job.Created.Time().UTC(),
		PublicKeys: job.Keys, Problem: job.Problem,
	}
	if job == q.running {
		shown.Step = q.step
	}
	if job.Ended != 0 {
		shown.Ended = job.Ended.Time().UTC()
	}
	return shown
}

func (q *Queue) show(id string) (Job, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if job := q.byID[id]; job != nil {
		return q.describe(job), nil
	}
	return Job{}, NotFound.errorf("no job has this id")
}

// list takes any state for "".
func (q *Queue) list(state State, offset, limit int) Jobs {
	q.mu.Lock()
	defer q.mu.Unlock()
	page := Jobs{Jobs: []Job{}}
	for _, job := range slices.Backward(q.inOrder) {
		if state != "" && q.stateOf(job) != state {
			continue
		}
		if page.Matches++; page.Matches > offset && len(page.Jobs) < limit {
			page.Jobs = append(page.Jobs, q.describe(job))
		}
	}
	return page
}

// Order is what a job asks for. Exactly one of its requests is set.
type Order struct {
	Name   string         // the idempotency key
	Asked  mandate.Moment // when a request last queued the job
	Create *CreateRequest
	Exit   *ExitRequest
}

// Work carries an order out, and returns its deposits or exits with their keys. It must be safe to repeat.
type Work func(ctx context.Context, order Order, progress func(step string)) (result any, _ []tbls.PublicKey, _ error)

// Run carries the jobs out, one at a time, until ctx ends. A job that this cuts short stays queued.
func (q *Queue) Run(ctx context.Context, work Work, log *slog.Logger) {
	for ctx.Err() == nil {
		job := q.begin()
		if job == nil {
			select {
			case <-q.added:
			case <-ctx.Done():
			}
			continue
		}
		log := log.With("job", idOf(job.Name), "kind", job.Kind)
		log.Info("a job begins")
		ended := q.carryOut(ctx, *job, work)
		if ended.Problem != nil && ctx.Err() != nil {
			return
		}
		for err := q.files.save(&ended); err != nil; err = q.files.save(&ended) {
			log.Error("a job's end cannot be stored", "error", err)
			q.setStep("its end cannot be stored: " + err.Error())
			if !wait.Sleep(ctx, retryPause) {
				return
			}
		}
		q.end(ended)
		if ended.Problem != nil {
			log.Warn("a job has failed", "error", ended.Problem)
		} else {
			log.Info("a job is done", "validators", len(ended.Keys))
		}
	}
}

// begin takes exits first, since those may be needed in a hurry.
func (q *Queue) begin() *storedJob {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.running, q.step = cmp.Or(slices.Concat(q.waiting(Exit), q.waiting(Create))...), ""
	return q.running
}

func (q *Queue) setStep(step string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.step = step
}

func (q *Queue) end(ended storedJob) {
	q.mu.Lock()
	defer q.mu.Unlock()
	ended.Result = nil
	*q.running, q.running = ended, nil
}

func (q *Queue) carryOut(ctx context.Context, job storedJob, work Work) storedJob {
	order := Order{Name: job.Name, Asked: max(job.Created, job.Repeated)}
	err := json.Unmarshal(job.Request, map[Kind]any{Create: &order.Create, Exit: &order.Exit}[job.Kind])
	var result any
	if err == nil {
		result, job.Keys, err = work(ctx, order, q.setStep)
	}
	if err == nil {
		job.Result, err = json.Marshal(result)
	}
	if err != nil {
		job.Problem, job.Keys = problemOf(err), nil
		job.Problem.Message = strings.ToValidUTF8(job.Problem.Message, "?") // it may quote an operator, and the file takes only text
	}
	job.Ended = mandate.MomentOf(time.Now())
	return job
}
