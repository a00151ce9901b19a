package keeper

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// stamp says that a store with these plans lacks none for an epoch after doubt.
type stamp struct {
	doubt  duty.Epoch
	digest slashing.PlanDigest
}

// Page is the memory that a keeper shares with each of its workers in turn. Its zero value has no stamp.
type Page struct {
	due atomic.Int64 // when the worker next looks at its clocks, on the monotonic clock

	// The stamp counts only while era is the keeper's own. So the keeper forgets by counting up, and never writes here.
	era    atomic.Uint64
	doubt  atomic.Uint64
	digest [4]atomic.Uint64

	lastDue atomic.Int64 // as due, but it outlives the worker, and is no later than that worker's end
	waiting atomic.Int64 // the running worker's last sign of life before its start had a proof
	_       [4]uint64    // programs of v0.3.1 use these, and can share the page

	passesFrom atomic.Uint64 // as in Stamps
	passesSeal atomic.Uint64 // the digest's first word as of that, since a worker of v0.3.0 changes only the digest

	_            [2]uint64     // likewise
	held         atomic.Uint64 // see Stamps.Hold
	tpmLeftBlank atomic.Bool   // see chip
	unheard      atomic.Bool   // see Stamps.NoteAbsence. It lasts until the stamp has left the page
}

func (p *Page) writePasses(from duty.Epoch, s stamp) {
	p.passesFrom.Store(uint64(from))
	p.passesSeal.Store(binary.BigEndian.Uint64(s.digest[:]))
}

func (p *Page) readPasses() (from duty.Epoch) {
	if p.passesSeal.Load() != p.digest[0].Load() {
		return 0
	}
	return duty.Epoch(p.passesFrom.Load())
}

// heardUntil returns the time up to which a worker is known to have run, or 0.
func (p *Page) heardUntil() time.Duration {
	return time.Duration(max(p.due.Load(), p.lastDue.Load(), p.waiting.Load()))
}

// noEra marks a page with no stamp.
const noEra = 0

// write leaves no stamp if the process is killed halfway.
func (p *Page) write(era uint64, s stamp) {
	p.era.Store(noEra)
	p.doubt.Store(uint64(s.doubt))
	for i := range p.digest {
		p.digest[i].Store(binary.BigEndian.Uint64(s.digest[8*i:]))
	}
	p.era.Store(era)
}

// read returns the stamp, if it was written in an era.
func (p *Page) read(era uint64) (s stamp, found bool) {
	s.doubt = duty.Epoch(p.doubt.Load())
	for i := range p.digest {
		binary.BigEndian.PutUint64(s.digest[8*i:], p.digest[i].Load())
	}
	return s, era != noEra && p.era.Load() == era
}

// pageSize leaves room for what a later worker may want to keep.
const pageSize = 4096

// mapPage maps a page for the rest of the process's life.
func mapPage(file *os.File) (*Page, error) {
	memory, err := syscall.Mmap(int(file.Fd()), 0, pageSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping the keeper's memory: %w", err)
	}
	return (*Page)(unsafe.Pointer(unsafe.SliceData(memory))), nil
}
