package keymanager

import (
	"errors"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// takeLastWords serves the LastWord step. The fuller imports that the log has now then hold up no doppelganger check.
// Or, by the other kind of word, its last takeover does not.
func (pc *poolConnection) takeLastWords(words []poollog.LastWord) ([]keyapi.None, []error) {
	c := pc.ShareDB.Contents()
	statements, refusals := inParallel(pc.Manager, words, func(word poollog.LastWord) (manifest.Digest, error) {
		validator, _ := pc.validator(c, word.PublicKey)
		ours := validator.Latest(0)
		if ours == nil {
			return manifest.Digest{}, sharedb.ErrUnknown
		}
		if since, counts := pc.log.WordSinceTakeoverOn(&ours.Certificate); counts && word.Owner.Holds(word.PublicKey, since[:]) {
			return since, nil
		}
		statement := pc.log.LastWordOn(&ours.Certificate)
		if !word.Owner.Holds(word.PublicKey, statement[:]) {
			return statement, errors.New("that is not the owner's word on our import, and on those that our log has")
		}
		return statement, nil
	})
	pc.updateEach(refusals, func(c *sharedb.Contents, i int) error {
		c.Change(words[i].PublicKey, func(v *sharedb.ValidatorShares) { v.LastWord = statements[i] })
		return nil
	})
	return make([]keyapi.None, len(words)), refusals
}

// hasWordSinceTakeover reports whether the owner has told us that it has made our import since a log's last takeover.
func hasWordSinceTakeover(log *poollog.State, v sharedb.ValidatorShares, ours *sharedb.CertifiedShare) bool {
	statement, counts := log.WordSinceTakeoverOn(&ours.Certificate)
	return counts && v.LastWord == statement
}
