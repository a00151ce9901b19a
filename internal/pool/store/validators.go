package store

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// KeptGenerations is how many of a validator's generations have their certificates kept. A command that needs an earlier
// one fetches it from the members.
const KeptGenerations = 3

// Certificates returns the stored certificates of some validators. Nothing has verified them.
func (s *Store) Certificates(validatorIDs []manifest.Digest) (all []manifest.Certificate, _ error) {
	const validatorIDsInQuery = 500
	for chunk := range slices.Chunk(validatorIDs, validatorIDsInQuery) {
		var places []string
		var arguments []any
		for i := range chunk {
			places, arguments = append(places, fmt.Sprint("$", i+1)), append(arguments, chunk[i][:])
		}
		where := ` WHERE ticket IN (` + strings.Join(places, ", ") + `)`
		if s.copyAgain != nil {
			_ = s.copyAgain(certificateTable, do(where, arguments...)) // the caller asks the members for what it lacks
		}
		query := `SELECT record FROM certificates` + where
		var encoded []byte
		err := s.eachRow(do(query, arguments...), []any{&encoded}, func() error {
			if c, err := manifest.CertificateFormat.Decode(encoded); err == nil {
				all = append(all, *c)
			} else {
				s.NoteFalse(1) // the members have it too
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// SaveCertificates stores certificates, each in place of any other of its sharing.
func (s *Store) SaveCertificates(certificates []*manifest.Certificate) error {
	var statements []statement
	for _, c := range certificates {
		sharing := c.Digest()
		lastUnused := int64(c.Generation) - KeptGenerations
		statements = append(statements,
			do(`DELETE FROM certificates WHERE ticket = $1 AND (sharing = $2 OR generation <= $3)`,
				c.ValidatorID[:], sharing[:], lastUnused),
			do(`INSERT INTO certificates VALUES ($1, $2, $3, $4)`,
				c.ValidatorID[:], sharing[:], c.Generation, manifest.CertificateFormat.Encode(c)))
	}
	return s.change(statements...)
}

// OperatorRecords returns the operator records that reached the pool outside its log.
func (s *Store) OperatorRecords() ([]manifest.OperatorRecord, error) {
	return records(s, manifest.OperatorRecordFormat, do(`SELECT record FROM operators`))
}

// SaveOperatorRecords stores operator records, each in place of any other with its id.
func (s *Store) SaveOperatorRecords(all []manifest.OperatorRecord) error {
	var statements []statement
	for _, record := range all {
		statements = append(statements,
			do(`DELETE FROM operators WHERE id = $1`, record.ID),
			do(`INSERT INTO operators VALUES ($1, $2)`, record.ID, manifest.OperatorRecordFormat.Encode(&record)))
	}
	return s.change(statements...)
}

// Seat is one operator's place in one validator.
type Seat struct {
	ValidatorID manifest.Digest
	Operator    cluster.OperatorID
}

// Erasures holds, for a seat, the operator's last word that it has no share from before a generation.
type Erasures map[Seat]uint32

// Erasures returns all that operators have said of their erasures.
func (s *Store) Erasures() (Erasures, error) {
	erasures := Erasures{}
	var validatorID []byte
	var seat Seat
	var generation uint32
	columns := []any{&validatorID, &seat.Operator, &generation}
	err := s.eachRow(do(`SELECT ticket, operator, generation FROM erasures`), columns, func() error {
		err := fill(seat.ValidatorID[:], validatorID)
		erasures[seat] = generation
		return err
	})
	return erasures, err
}

// SaveErasures stores what some operators have said, in place of what they said before.
func (s *Store) SaveErasures(erasures Erasures) error {
	var statements []statement
	for seat, generation := range erasures {
		statements = append(statements, do(
			`INSERT INTO erasures VALUES ($1, $2, $3) ON CONFLICT (ticket, operator) DO UPDATE SET generation = $3`,
			seat.ValidatorID[:], seat.Operator, generation))
	}
	return s.change(statements...)
}

// Deposits returns, for each key whose deposit was written, the number of its deposit batch.
func (s *Store) Deposits() (map[tbls.PublicKey]int, error) {
	if err := s.need("deposits"); err != nil {
		return nil, err
	}
	batches := map[tbls.PublicKey]int{}
	var column []byte
	var batch int
	err := s.eachRow(do(`SELECT pubkey, batch FROM deposits`), []any{&column, &batch}, func() error {
		var key tbls.PublicKey
		err := fill(key[:], column)
		if batch < 1 || batch > math.MaxInt32 { // no command writes such a number, and the next batch's would overflow
			s.NoteFalse(1)
		} else {
			batches[key] = batch
		}
		return err
	})
	return batches, err
}

// AddDeposits notes that the deposits of some keys were written, as a batch.
func (s *Store) AddDeposits(batch int, keys []tbls.PublicKey) error {
	var statements []statement
	for _, key := range keys {
		statements = append(statements,
			do(`INSERT INTO deposits VALUES ($1, $2) ON CONFLICT DO NOTHING`, key[:], batch))
	}
	return s.change(statements...)
}
