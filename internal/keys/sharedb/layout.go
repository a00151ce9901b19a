package sharedb

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A copier may take the vault's size, and open the file any number of saves later. It then reads only that many bytes.
// So a rewrite moves nothing towards the file's end: if a change of the old file that ends at byte n has a form of a
// subject, the new file has that form or a later one by byte n, less what is erased.
// journal/decisions/vault-by-age.md has the options.
//
// A rewrite goes through the old file's changes. It writes a subject's present form at the first of them that has room
// for it. Until then it repeats the old changes, which always fit, and the present form follows as a difference from those.

// subjectsInPart bounds the memory that a part takes to read or write. So many shares fill four pages.
const subjectsInPart = 504

// part is one change of a new file. It leads some subjects from one form to another.
type part struct {
	was, is  *Contents
	subjects int
	size     partSize // at least its true size
	end      int      // the offset by which it must end
}

type partSize struct{ data, secrets int }

func (s partSize) plus(other partSize) partSize {
	return partSize{s.data + other.data, s.secrets + other.secrets}
}

func (s partSize) minus(other partSize) partSize {
	return s.plus(partSize{-other.data, -other.secrets})
}

func (s partSize) bytes() int { return vault.SizeOf(s.data, s.secrets) }

func (s *partSize) Write(b []byte) (int, error) {
	s.data += len(b)
	return len(b), nil
}

func sizeOf(was, is *Contents) partSize {
	change := differenceOf(was, is).change()
	defer clear(change.Added)
	size := partSize{secrets: len(change.Added)}
	_ = change.Write(&size) // never fails
	return size
}

// layout writes one new file.
type layout struct {
	belongings
	present *Contents
	ids     map[manifest.Key]cluster.OperatorID
	// past is the old file, as far as we have read it. The new file has each subject in that form, unless it is done.
	// Its entry of a subject that is done counts for nothing.
	past  *Contents
	table builder // of past
	// hollow has the entries that the new file has instead of past's: see noteHollow.
	hollow Validators
	done   map[subject]bool // the new file has its present form, or the open part does
	// unplaced counts the present shares that no part has yet. A copy too many would outlive its erasure.
	unplaced map[vault.SecretName]int

	open    *part // may take more subjects
	at      int   // where the open part begins, at the latest
	yield   func(*vault.Change) bool
	stopped bool
}

// whole lays out a file that has no past.
func (c *Contents) whole() vault.Whole { return c.byAge(func(func([]byte, int) bool) {}) }

// byAge lays out a file that replaces one with these changes. It holds just c, whatever they are.
func (c *Contents) byAge(past iter.Seq2[[]byte, int]) vault.Whole {
	return func(yield func(*vault.Change) bool) {
		l := &layout{
			belongings: newBelongings(), present: c, ids: c.LocalIDs(), past: &Contents{},
			done: map[subject]bool{}, unplaced: map[vault.SecretName]int{}, at: vault.EmptySize, yield: yield,
		}
		l.note(c)
		shares, repeats := sharesByName{}, newRepeats()
		for share := range c.shares {
			name := nameOfShare(share)
			shares[name] = share
			l.unplaced[name]++
		}
		for data, end := range past {
			change, err := decodeChange(data)
			if err != nil || l.stopped {
				break
			}
			if l.dropDone(change); change.complete(l.past, shares, repeats) != nil {
				break
			}
			l.follow(change, end)
		}
		l.finish()
	}
}

// shares yields each share, certified or pending.
func (c *Contents) shares(yield func(*tbls.SecretKey) bool) {
	for _, held := range c.Validators.Shares {
		if held.Share != nil && !yield(held.Share) {
			return
		}
	}
	for _, p := range c.Pending {
		if p.Share != nil && !yield(p.Share) {
			return
		}
	}
}

// follow writes, by the end of a change of the old file, that change's subjects in its forms or in the present ones.
func (l *layout) follow(change *difference, end int) {
	l.note(&change.news)
	subjects := l.withPeers(slices.DeleteFunc(change.subjects(), l.isDone))
	was := l.written(subjects...)
	fits := l.bringUp(was, subjects, subjectsInPart, end) || len(subjects) > subjectsInPart && l.bringUp(was, subjects, math.MaxInt, end)
	l.dropDone(change)
	if l.past = l.past.after(change, &l.table); !fits {
		l.noteHollow(subjects)
		l.repeat(was, subjects, end)
	}
}

// noteHollow looks for entries whose shares are all erased, and which stay only for a leanXMSS key. Such an entry keeps
// its first certificate, and changes only with that key. Otherwise each resharing would leave a form behind.
func (l *layout) noteHollow(subjects []subject) {
	c := l.only(l.past, subjects...)
	l.dropErased(c, l.present)
	for _, s := range subjects {
		if s.kind != aKey {
			continue
		}
		v, known := c.Validators.Find(s.name)
		first, wasHollow := l.hollow.Find(s.name)
		switch {
		case !known || v.Generations[0].Share != erasedShare:
			l.hollow.Delete(s.name)
		case !wasHollow:
			l.hollow.Set(s.name, v)
		case hasMore(v.Izar, first.Izar):
			first.Izar = v.Izar
			l.hollow.Set(s.name, first)
		}
	}
}

// dropDone takes the entries of done subjects out of a change, or the past would be a second table.
func (l *layout) dropDone(change *difference) {
	var notes []validatorNote
	for i, key := range slices.SortedFunc(change.news.Validators.Keys, tbls.PublicKey.Compare) {
		if l.done[keySubject(key)] {
			change.news.Validators.Delete(key)
		} else {
			notes = append(notes, change.Validators[i])
		}
	}
	change.Validators = notes
}

func (l *layout) isDone(s subject) bool { return l.done[s] }

// written returns subjects that are not done, as the new file has them.
func (l *layout) written(subjects ...subject) *Contents {
	c := l.only(l.past, subjects...)
	l.dropErased(c, l.present)
	for key := range c.Validators.Keys {
		if v, isHollow := l.hollow.Find(key); isHollow {
			c.Validators.Set(key, v)
		}
	}
	return c
}

// withPeers adds the peers that the subjects' present forms name, unless those are done. No copy then has a share
// without its members' records.
func (l *layout) withPeers(subjects []subject) []subject {
	needed := map[subject]bool{}
	need := func(identity manifest.Key) bool {
		if id, known := l.ids[identity]; known && id != l.present.Record.ID && !l.done[peerSubject(id)] {
			needed[peerSubject(id)] = true
		}
		return true
	}
	for _, s := range subjects {
		if s.kind != aKey {
			continue
		}
		if v, known := l.present.Validators.Find(s.name); known {
			v.EachParty(need)
		}
		for _, digest := range l.pending[s.name] {
			p := l.present.Pending[digest]
			slices.Values(p.Parties())(need)
		}
	}
	return inOrder(slices.AppendSeq(subjects, maps.Keys(needed)))
}

// bringUp writes the present form of all the subjects, in parts of at most so many, if those end in time.
// The last part stays open. There is one even for no subjects, since it has the present head.
func (l *layout) bringUp(was *Contents, subjects []subject, most, end int) (fits bool) {
	var parts []*part
	at := l.at
	if l.open != nil {
		at += l.open.size.bytes()
	}
	for rest := subjects; len(rest) > 0 || len(parts) == 0; {
		some := rest[:min(most, len(rest))]
		p := &part{was: l.only(was, some...), is: l.only(l.present, some...), subjects: len(some), end: end}
		p.size = sizeOf(p.was, p.is)
		parts, rest, at = append(parts, p), rest[len(some):], at+p.size.bytes()
	}
	switch {
	case len(subjects) == 0 && l.open != nil:
	case len(parts) == 1 && l.hasRoom(parts[0]):
		l.copy(l.open.was, was, subjects...)
		l.copy(l.open.is, l.present, subjects...)
		l.open.subjects, l.open.size = l.open.subjects+len(subjects), l.open.size.plus(parts[0].size)
	case at > end:
		return false
	default:
		for _, p := range parts {
			l.close()
			l.open = p
		}
	}
	for _, s := range subjects {
		l.done[s] = true
	}
	return true
}

func (l *layout) hasRoom(p *part) bool {
	return l.open != nil && l.open.subjects+p.subjects <= subjectsInPart && l.at+l.open.size.plus(p.size).bytes() <= l.open.end
}

// repeat writes the old change again, which fits since it has not grown. It brings up as many subjects as it has room for.
func (l *layout) repeat(was *Contents, subjects []subject, end int) {
	l.close()
	old := l.written(subjects...)
	costs := make(map[subject]partSize, len(subjects))
	for _, s := range subjects {
		before := l.only(was, s)
		now := l.only(old) // under the same head
		l.copy(now, l.present, s)
		costs[s] = sizeOf(before, now).minus(sizeOf(before, l.only(old, s)))
	}
	cheapest := slices.SortedStableFunc(slices.Values(subjects), func(a, b subject) int { return cmp.Compare(costs[a].data, costs[b].data) })
	count := 0
	for size := sizeOf(was, old); count < len(cheapest); count++ {
		if size = size.plus(costs[cheapest[count]]); l.at+size.bytes() > end {
			break
		}
	}
	for ; ; count /= 2 { // the costs leave out a few bytes, and the peers
		brought := l.withPeers(slices.Clone(cheapest[:count]))
		is := l.only(old)
		for _, s := range subjects {
			if _, isBrought := slices.BinarySearchFunc(brought, s, compareSubjects); isBrought {
				l.copy(is, l.present, s)
			} else {
				l.copy(is, old, s)
			}
		}
		if l.open = (&part{was: was, is: is, size: sizeOf(was, is)}); count == 0 || l.at+l.open.size.bytes() <= end {
			for _, s := range brought {
				l.done[s] = true
			}
			l.close()
			return
		}
	}
}

// finish brings up all that is left, and ends the file with the present head.
func (l *layout) finish() {
	var left []subject
	for _, c := range []*Contents{l.past, l.present} {
		for s := range c.subjects {
			if !l.done[s] {
				left = append(left, s)
			}
		}
	}
	for some := range slices.Chunk(inOrder(left), subjectsInPart) {
		l.bringUp(l.written(some...), some, subjectsInPart, math.MaxInt)
	}
	l.bringUp(l.written(), nil, subjectsInPart, math.MaxInt)
	l.open.is.Enclosed = l.present.Enclosed // only a backup has any, and it has no past
	l.close()
}

// close writes the open part.
func (l *layout) close() {
	if l.open == nil || l.stopped {
		return
	}
	change := differenceOf(l.open.was, l.open.is).change()
	change.Erased = nil // a share that only an earlier form has was never placed
	change.Added = slices.DeleteFunc(change.Added, func(secret vault.Secret) bool {
		name := secret.Name()
		l.unplaced[name]--
		return l.unplaced[name] < 0
	})
	l.at += l.open.size.bytes()
	l.open, l.stopped = nil, !l.yield(change)
}
