package devnet

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/lab/record"
)

// A partial's sent_ms cannot travel with the partial, since the bytes on the wire must be the product's own.
// So each sender notes what it sends, and Gather matches those notes with what was received.

// stampsPartials reports whether the record's partials have sent_ms.
func (s *setup) stampsPartials() bool { return !s.NoPartials && s.Plan.InNamespaces() }

// delivery is a partial on its way from one operator to another.
type delivery struct {
	from, to  uint32
	signature string
}

// stampPartials adds sent_ms to the partials of a record, and removes the senders' notes.
// A partial that was sent more than once gets the last sending that is not after its arrival.
func stampPartials(dir string) error {
	notes := filepath.Join(dir, sentDir)
	sendings, err := readSendings(notes)
	if err != nil {
		return err
	}
	files, err := record.PartialsFiles(dir)
	if err != nil {
		return err
	}
	for _, file := range files {
		var stamped []record.Partial
		err := file.Each(func(p record.Partial) {
			for _, ms := range sendings[delivery{p.From, file.Receiver, string(p.Signature)}] {
				if ms <= p.AtMS {
					p.SentMS = max(p.SentMS, ms)
				}
			}
			stamped = append(stamped, p)
		})
		if err != nil {
			return err
		}
		if err := record.Lines[record.Partial](file.Path).Save("", stamped); err != nil {
			return err
		}
	}
	return os.RemoveAll(notes)
}

func readSendings(notes string) (map[delivery][]int64, error) {
	sendings := map[delivery][]int64{}
	files, err := record.PartialsFiles(notes)
	for _, file := range files {
		err = errors.Join(err, file.Each(func(p record.Partial) {
			key := delivery{p.From, p.To, string(p.Signature)}
			sendings[key] = append(sendings[key], p.AtMS)
		}))
	}
	return sendings, err
}
