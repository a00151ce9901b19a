package api

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/mandate"
)

const jobSuffix = ".job"

// In a pool's `jobs/ID.job`: a nonce (24), and the record under XChaCha20-Poly1305 with the secret in `jobs/key.vault`, and
// ID as further data.
var jobFormat = codec.Define[storedJob]("api job", 1)

// storedJob is a job as its file has it. One that has not ended is queued, or was running.
type storedJob struct {
	Name    string         `codec:"1,idempotency_key"` // the job's ID is the first 16 bytes of its SHA-256, in hex
	Number  uint64         `codec:"2,number"`          // counts the jobs, in the order of their first requests
	Kind    Kind           `codec:"3,kind"`            // `create` or `exit`
	Request []byte         `codec:"4,request"`         // the JSON body, in one form
	Created mandate.Moment `codec:"5,created"`         // in Unix milliseconds
	// Repeated is when a request last queued it again, after a failure, or zero.
	Repeated mandate.Moment `codec:"100,repeated"`

	Ended   mandate.Moment   `codec:"6,ended"`   // zero while it is queued or runs
	Problem *Problem         `codec:"7,problem"` // why it has failed
	Keys    []tbls.PublicKey `codec:"8,pubkeys"` // those of the result
	Result  []byte           `codec:"9,result"`  // the deposits or exits, as the API serves them; not kept in memory
	Unknown codec.Unknown
}

// idOf keeps a caller's text out of paths, and two keys that differ in case apart on any file system.
func idOf(name string) string {
	sum := sha256.Sum256([]byte(name))
	return hex.EncodeToString(sum[:16])
}

// files has one file for each job. They are encrypted, since whoever has a signed exit can send it, and whoever could
// plant a job would use the delegated key.
type files struct {
	dir    string
	cipher cipher.AEAD
}

func (f files) save(job *storedJob) error {
	id, nonce := idOf(job.Name), make([]byte, f.cipher.NonceSize())
	_, _ = rand.Read(nonce) // never fails
	return disk.Save(filepath.Join(f.dir, id+jobSuffix), f.cipher.Seal(nonce, nonce, jobFormat.Encode(job), []byte(id)))
}

func (f files) load(id string) (*storedJob, error) {
	path := filepath.Join(f.dir, id+jobSuffix)
	sealed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	plain, size := []byte(nil), f.cipher.NonceSize()
	if len(sealed) >= size {
		plain, _ = f.cipher.Open(nil, sealed[:size], sealed[size:], []byte(id))
	}
	if plain == nil {
		return nil, fmt.Errorf("%s is damaged, or is not of this folder's %s: restore it, or move it away and repeat its request", path, KeyFile)
	}
	return jobFormat.Decode(plain)
}

// loadAll leaves the results out.
func (f files) loadAll() (jobs []*storedJob, failures error) {
	entries, err := os.ReadDir(f.dir)
	for _, entry := range entries {
		id, isJob := strings.CutSuffix(entry.Name(), jobSuffix)
		if !isJob || strings.HasPrefix(id, ".") {
			continue
		}
		job, err := f.load(id)
		if failures = errors.Join(failures, err); err == nil {
			job.Result, jobs = nil, append(jobs, job)
		}
	}
	return jobs, errors.Join(err, failures)
}
