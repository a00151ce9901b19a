package mpc

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"io"
	"unsafe"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
)

// role also names the term, the stream of pads and the key of tags that this role lacks.
type role int

const (
	checker  role = iota // lacks u
	first                // lacks b
	second               // lacks a, and r
	supplier             // lacks v
	roles
)

// Run is what the members have agreed for one try at some batches.
//
// Any two members' keys give every chain of the run. So a Run never reaches a disk or a peer, not even to find a liar:
// a member that had disclosed it could be restored, forget that, and finish the key.
type Run struct {
	keys      txmss.Keys // one seat lacks each
	salt      [32]byte
	masks     txmss.Keys
	parameter xmss.Value
}

// NewRun agrees fresh run keys and a salt, for the key with this parameter and these mask keys.
func (g Group) NewRun(parameter xmss.Value, masks txmss.Keys) (*Run, error) {
	salt, err := g.Toss("salt", parameter[:])
	if err != nil {
		return nil, err
	}
	keys, _, err := g.AgreeKeys("run", salt[:], 1)
	return &Run{keys, salt, masks, parameter}, err
}

// Processor is held while a party computes, and released while it waits for a peer.
type Processor interface {
	Acquire()
	Release()
}

// Party makes one member's batches, one after another. A member has several at work, each over streams of its own.
type Party struct {
	run       *Run
	processor Processor
	role      role
	seats     [roles]txmss.Seat
	peers     [roles]io.ReadWriter
	err       error // the first failure. From then on nothing is sent

	// These are drawn anew for each batch, and are nil for our own role.
	pads    [roles]cipher.Stream
	taggers [roles]cipher.AEAD

	// x and y are each chain's state: (v, l), (m, a), (m, b) or (u, l), by role.
	x, y, crossed []uint64
	terms         [roles][]uint64 // of each chain's latest value
	tags          report
	blank         blankTags
}

// Party returns a party whose checker has the seat turn, modulo four. The roles send unequal amounts, so vary the turn.
func (r *Run) Party(g Group, turn int, processor Processor) *Party {
	p := &Party{run: r, processor: processor}
	for each := range roles {
		seat := txmss.Seat((int(each) + turn) % txmss.Members)
		if p.seats[each], p.peers[each] = seat, g.Peers[seat]; seat == g.Seat {
			p.role = each
		}
	}
	return p
}

// Make returns the encoded table entries of so many leaves. After an error the party is of no more use.
// A run must try each leaf at most once, since the pads depend on nothing but the run and the first leaf.
func (p *Party) Make(firstLeaf uint32, leaves int) ([]byte, error) {
	p.processor.Acquire()
	defer p.processor.Release()
	p.begin(firstLeaf, leaves*xmss.Chains)
	var rows [roles][]byte // our terms of the rows in the clear
	for _, lacks := range p.others() {
		rows[lacks] = make([]byte, leaves*txmss.RowSize)
		p.draw(lacks, p.terms[lacks]) // the chains' starts
	}
	for position := 0; p.err == nil; position++ {
		for _, lacks := range p.others() {
			for chain := range leaves * xmss.Chains {
				cell := rows[lacks][(chain*(xmss.Top+1)+position)*xmss.ValueSize:]
				copy(cell[:xmss.ValueSize], bytesOf(p.terms[lacks][chain*valueWords:]))
			}
		}
		if position == xmss.Top {
			break
		}
		p.step(firstLeaf, position)
	}
	if p.judge(); p.err != nil {
		return nil, p.err
	}
	return p.open(rows, firstLeaf, leaves)
}

func (p *Party) others() []role {
	return []role{(p.role + 1) % roles, (p.role + 2) % roles, (p.role + 3) % roles}
}

func (p *Party) begin(firstLeaf uint32, chains int) {
	if size := chains * stateWords; len(p.x) != size {
		p.x, p.y, p.crossed = make([]uint64, size), make([]uint64, size), make([]uint64, size)
		for lacks := range roles {
			p.terms[lacks] = make([]uint64, chains*valueWords)
		}
	}
	p.tags, p.blank = report{}, blankTags{}
	for _, lacks := range p.others() {
		cipherFor := func(label string) cipher.Block {
			key := p.run.keys[1<<p.seats[lacks]].Derive(label, binary.BigEndian.AppendUint32(nil, firstLeaf))
			block, _ := aes.NewCipher(key[:]) // fails only for a key of another size
			return block
		}
		p.pads[lacks] = cipher.NewCTR(cipherFor("pads"), make([]byte, aes.BlockSize))
		tagger, err := cipher.NewGCM(cipherFor("tags"))
		if p.taggers[lacks] = tagger; err != nil {
			p.err = err
		}
	}
}

// pad adds the next bytes of the stream that a role lacks. Its three holders must take from it in the same order.
func (p *Party) pad(lacks role, to []byte) { p.pads[lacks].XORKeyStream(to, to) }

func (p *Party) draw(lacks role, to []uint64) {
	clear(to)
	p.pad(lacks, bytesOf(to))
}

func (p *Party) send(to role, message []byte) {
	if p.err == nil {
		p.processor.Release()
		defer p.processor.Acquire()
		_, p.err = p.peers[to].Write(message)
	}
}

func (p *Party) receive(from role, message []byte) {
	if p.err == nil {
		p.processor.Release()
		defer p.processor.Acquire()
		_, p.err = io.ReadFull(p.peers[from], message)
	}
}

// bytesOf shares the words' memory. Keccak's words are little-endian, and so are the processors that Splitkey is built for.
func bytesOf(words []uint64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), 8*len(words))
}

func addBytes(sum, term []byte) { subtle.XORBytes(sum, sum, term) }

func add(sum, term []uint64) { addBytes(bytesOf(sum), bytesOf(term)) }
