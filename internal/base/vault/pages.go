package vault

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Layout: A paged vault, version 2 (`keys.vault`)
//
// An operator's vault of v1 becomes one at its first change. The file is made of pages of 4,096 bytes. A sealed part is a
// nonce (12), zero-padded contents under AES-256-GCM, and the tag (16). Its associated data is the file's id, a letter, and
// the number (4) of its first page.
//
//   - 0, `h`: the line and the derivation as in v1, the file's id (16), an empty sealed part that tests the password,
//     zeros, and the SHA-256 (32) of all that.
//   - 1, the mark, `m`: sealed: the id (16) of the last change that was saved.
//   - then for each change, `d`: how many pages (4) this part takes. Then sealed: how many pages of secrets follow (4), how
//     many earlier ones it leaves (4), the data's size (8), its random id (16), that of the change before it (16), the
//     number (4) of each page that it leaves, and the data.
//   - each of its pages of secrets, `s`: sealed: its change's id (16), a count (1), and up to 126 shares (32). A page that
//     a later change has left keeps those of the vault's shares that first lay in it, for a restore of a cut copy. With
//     none it is zeros, as it always is from v0.3.0.
//
// A change's data is the records of all that is new or different, with no shares, and then a `share database change`. That
// names each share by the first 16 bytes of its SHA-256.
//
// A save appends the change, and syncs. Then it writes the mark, takes the erased shares out of their pages, and syncs again.
// The shares that stay of such a page move to the change's own pages. A reader drops a torn change past the mark, and does
// without a torn mark if all else is whole. Any other flaw is damage, so a cut copy never reads as an earlier state, nor a
// mixture of two copies as a third. The file is written whole, under a new id, once it has three times the size that it
// needs. That also happens after an interrupted save, if somebody else has touched the file or may have it open, and when
// a leanXMSS key changes.
//
// A file that is written whole is laid out by age, in changes of about 500 validators. Each validator, with its pending
// shares, limits and history, lies no later than it first did. If it has outgrown that place, the form that it had there
// stays, less its erased secrets, and a later change has the rest. So the first n bytes of the file never have less, or an
// older form of anything, than they had before, and `splitkey restore` can use a copy that ends at any earlier size.

const (
	pageSize      = 4096 // no sector is larger, so a torn write harms no other page
	sealSize      = 12 + 16
	secretsInPage = (pageSize - sealSize - len(changeID{}) - 1) / len(Secret{})

	headerPage      = 0
	markPage        = 1
	firstChangePage = 2
)

// What a sealed part is.
const (
	headerPart  = 'h'
	markPart    = 'm'
	dataPart    = 'd'
	secretsPart = 's'
)

var (
	order     = binary.BigEndian
	blankPage [pageSize]byte
)

func offsetOf(page uint32) int { return int(page) * pageSize }

// changeID is drawn for each change. Two copies of a file have one file id, and may go on differently. So the mark,
// each page of secrets and the next change all name their change, and no mixture of two copies opens.
type changeID [16]byte

func newChangeID() (id changeID) {
	_, _ = rand.Read(id[:]) // never fails
	return id
}

// sealer binds each part to its place in one file.
type sealer struct {
	vault  *Vault
	fileID [16]byte // new whenever the file is written whole
}

func (s *sealer) place(part byte, page uint32) []byte {
	return order.AppendUint32(append(s.fileID[:], part), page)
}

// seal encrypts b in place. Its last sealSize bytes are only room.
func (s *sealer) seal(b []byte, part byte, page uint32) []byte {
	return s.vault.aead.Seal(b[:0], nil, b[:len(b)-sealSize], s.place(part, page))
}

// open decrypts b in place.
func (s *sealer) open(b []byte, part byte, page uint32) (_ []byte, intact bool) {
	plain, err := s.vault.aead.Open(b[:0], nil, b, s.place(part, page))
	return plain, err == nil
}

func (s *sealer) sealHeader() []byte {
	header := bytes.Replace(s.vault.header, []byte(Version), []byte(PagedVersion), 1)
	page := make([]byte, pageSize-sha256.Size)
	copy(page, slices.Concat(header, s.fileID[:], s.seal(make([]byte, sealSize), headerPart, headerPage)))
	sum := sha256.Sum256(page)
	return append(page, sum[:]...)
}

func (s *sealer) sealMark(last changeID) []byte {
	page := make([]byte, pageSize)
	copy(page, last[:])
	return s.seal(page, markPart, markPage)
}

func (s *sealer) sealSecrets(secrets []Secret, page uint32, of changeID) []byte {
	b := append(append(make([]byte, 0, pageSize), of[:]...), byte(len(secrets)))
	for i := range secrets {
		b = append(b, secrets[i][:]...)
	}
	return s.seal(b[:pageSize], secretsPart, page)
}

// openSecrets wipes b. A damaged page is of no change: it has the zero id.
func (s *sealer) openSecrets(b []byte, page uint32) (_ []Secret, of changeID) {
	defer clear(b)
	plain, intact := s.open(b, secretsPart, page)
	if !intact || int(plain[len(of)]) > secretsInPage {
		return nil, changeID{}
	}
	plain = plain[copy(of[:], plain):]
	secrets := make([]Secret, plain[0])
	for i := range secrets {
		secrets[i] = Secret(plain[1+i*len(Secret{}):])
	}
	return secrets, of
}

// dataHead begins the sealed part of a change. The numbers of the pages that it leaves follow, and then the data.
type dataHead struct {
	SecretPages, LeftPages uint32
	DataSize               uint64
	ID, Follows            changeID // a file's first change follows zeros
}

const (
	countSize    = 4
	dataHeadSize = 48
)

// sealData appends the pages of a change that come before its secrets.
func (s *sealer) sealData(b []byte, page uint32, id, follows changeID, change *Change, left []uint32, neighbours int) ([]byte, error) {
	start := len(b)
	b = append(slices.Grow(b, change.Size+2*pageSize), blankPage[:countSize+dataHeadSize]...)
	for _, number := range left {
		b = order.AppendUint32(b, number)
	}
	buffer := bytes.NewBuffer(b)
	if err := change.Write(buffer); err != nil {
		clear(buffer.Bytes())
		return nil, err
	}
	secretPages := (neighbours + len(change.Added) + secretsInPage - 1) / secretsInPage
	head := dataHead{uint32(secretPages), uint32(len(left)), uint64(buffer.Len() - len(b)), id, follows}
	b = append(buffer.Bytes(), blankPage[:sealSize]...)
	b = append(b, blankPage[:(pageSize-(len(b)-start)%pageSize)%pageSize]...)
	order.PutUint32(b[start:], uint32((len(b)-start)/pageSize))
	_, err := binary.Encode(b[start+countSize:], order, head)
	s.seal(b[start+countSize:], dataPart, page)
	return b, err
}

// storedChange is a change as it was read. Its secrets lie in the pages from firstSecrets to just before end.
type storedChange struct {
	id, follows              changeID
	data                     []byte
	left                     []uint32
	start, firstSecrets, end uint32
}

// openData takes the pages of a change's data, the number of the first, and how many pages the file has from there.
func (s *sealer) openData(pages []byte, page, room uint32) (c storedChange, intact bool) {
	count := uint32(len(pages) / pageSize)
	if count == 0 || order.Uint32(pages) != count {
		return c, false
	}
	plain, _ := s.open(pages[countSize:], dataPart, page)
	var head dataHead
	if _, err := binary.Decode(plain, order, &head); err != nil {
		return c, false
	}
	if head.SecretPages > room-count {
		return storedChange{end: page + count + head.SecretPages}, false
	}
	plain = plain[dataHeadSize:]
	listSize := countSize * int(head.LeftPages)
	if listSize > len(plain) || head.DataSize > uint64(len(plain)-listSize) {
		return c, false
	}
	for number := range slices.Chunk(plain[:listSize], countSize) {
		c.left = append(c.left, order.Uint32(number))
	}
	c.id, c.follows = head.ID, head.Follows
	c.data = plain[listSize:][:head.DataSize]
	c.start, c.firstSecrets, c.end = page, page+count, page+count+head.SecretPages
	return c, true
}
