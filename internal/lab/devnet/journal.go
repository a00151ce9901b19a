package devnet

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// A host's record folder has these besides its operators' partials.
const (
	hostDir                                   = "host"
	journalFile   record.Lines[entry]         = "host/journal.jsonl"
	usageFile     record.Document[usageTable] = "host/usage.json"
	heartbeatFile                             = "host/heartbeat"
	liesFile                                  = "host/lies"
	scratchDir                                = "host/scratch" // synced copies, stale copies and twins, while the run lasts
	sentDir                                   = "host/sent"    // the senders' notes, until Gather has made sent_ms of them
	logsDir                                   = "logs"
)

// entry is a line of a host's journal: one thing that it did, written at once, so that a
// host that loses power knows afterwards how far it had got. Times are Unix milliseconds.
type entry struct {
	Host     *hostIdentity      `json:"host,omitempty"` // the first line
	ZeroMS   int64              `json:"zero_ms,omitempty"`
	Began    *faultBegan        `json:"began,omitempty"`
	Ended    *faultEnded        `json:"ended,omitempty"`
	Started  *operatorStarted   `json:"started,omitempty"` // ends all of that operator's kills
	Store    *record.Store      `json:"store,omitempty"`
	Crash    string             `json:"crash,omitempty"`
	Stall    string             `json:"stall,omitempty"`
	UnitMS   float64            `json:"unit_ms,omitempty"`
	Counters map[uint32]counted `json:"counters,omitempty"` // by operator, after the last slot
	Finished bool               `json:"finished,omitempty"`
}

// unplanned stands for the place in the plan of a real power cut.
const unplanned = -1

type faultBegan struct {
	Planned int            `json:"planned"` // its place among the plan's faults
	Fault   scenario.Fault `json:"fault"`   // ToMS is 0 while it lasts
}

type faultEnded struct {
	Planned int   `json:"planned"`
	AtMS    int64 `json:"at_ms"`
}

type operatorStarted struct {
	Operator uint32 `json:"operator"`
	AtMS     int64  `json:"at_ms"`
}

// usageTable is what each operator's processes have used.
type usageTable map[uint32]usage

type usage struct {
	CPUSeconds float64 `json:"cpu_s"` // in the measured slots
	PeakRSS    int64   `json:"peak_rss"`
}

// counted is what an operator has counted since its last start.
type counted struct {
	engine.Counters
	Reasons map[tracker.Reason]int `json:"reasons,omitempty"` // of its misses
}

// history is what a journal says.
type history struct {
	host     *hostIdentity
	zeroMS   int64
	faults   []*scenario.Fault
	planned  map[int]*scenario.Fault // those of faults that the plan has, by their place in it
	stores   []record.Store
	crashes  []string
	stalls   []string
	unitMS   float64
	counters map[uint32]counted
	finished bool
}

func readHistory(recordDir string) (*history, error) {
	if err := dropTornLine(filepath.Join(recordDir, string(journalFile))); err != nil {
		return nil, err
	}
	h := &history{planned: map[int]*scenario.Fault{}}
	kills := map[uint32][]*scenario.Fault{}
	return h, journalFile.Each(recordDir, func(e entry) {
		switch {
		case e.Host != nil:
			h.host = e.Host
		case e.ZeroMS != 0:
			h.zeroMS = e.ZeroMS
		case e.Began != nil:
			f := &e.Began.Fault
			h.faults, h.planned[e.Began.Planned] = append(h.faults, f), f
			if f.Do == scenario.Kill {
				kills[f.Operator] = append(kills[f.Operator], f)
			}
		case e.Ended != nil && h.planned[e.Ended.Planned] != nil:
			f := h.planned[e.Ended.Planned]
			f.ToMS = max(e.Ended.AtMS, f.FromMS) // a pin of no length is stamped at its end first
		case e.Started != nil:
			for _, f := range kills[e.Started.Operator] {
				f.ToMS = e.Started.AtMS
			}
			delete(kills, e.Started.Operator)
		case e.Store != nil:
			h.stores = append(h.stores, *e.Store)
		case e.Crash != "":
			h.crashes = append(h.crashes, e.Crash)
		case e.Stall != "":
			h.stalls = append(h.stalls, e.Stall)
		case e.UnitMS != 0:
			h.unitMS = e.UnitMS
		case e.Counters != nil:
			h.counters = e.Counters
		case e.Finished:
			h.finished = true
		}
	})
}

type journal struct {
	mu   sync.Mutex
	file *os.File
}

// openJournal starts a journal, or carries one on.
func openJournal(recordDir string) (*journal, *history, error) {
	file, err := os.OpenFile(filepath.Join(recordDir, string(journalFile)), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, nil, err
	}
	past, err := readHistory(recordDir)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return &journal{file: file}, past, nil
}

func (j *journal) write(e entry) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return json.NewEncoder(j.file).Encode(e)
}

// dropTornLine takes off a last line that its writer was killed in the middle of.
func dropTornLine(path string) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	page := make([]byte, 4096)
	for end > 0 {
		chunk := page[:min(end, int64(len(page)))]
		end -= int64(len(chunk))
		if _, err := file.ReadAt(chunk, end); err != nil {
			return err
		}
		if newline := bytes.LastIndexByte(chunk, '\n'); newline >= 0 {
			return file.Truncate(end + int64(newline) + 1)
		}
	}
	return file.Truncate(0)
}
