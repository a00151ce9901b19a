package input

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/typed"
)

// word is a JSON string or number. A field of another type is as good as absent.
type word string

func (w *word) UnmarshalJSON(text []byte) error {
	switch {
	case text[0] == '"':
		return json.Unmarshal(text, (*string)(w))
	case text[0] == '-' || text[0] >= '0' && text[0] <= '9':
		*w = word(text)
	}
	return nil
}

// entry has the fields in which other programs keep a validator's own public key. It reads none of a share's.
type entry struct {
	Pubkey      word   `json:"pubkey"`                 // deposit data, a keystore, and the Beacon API
	Validating  word   `json:"validating_pubkey"`      // the Keymanager API
	Distributed word   `json:"distributed_public_key"` // Charon
	PublicKey   word   `json:"publicKey"`              // SSV
	Exported    word   `json:"public_key"`
	Key         word   `json:"key"`       // Lido's Keys API
	Validator   *entry `json:"validator"` // the Beacon API
	Payload     *entry `json:"payload"`   // SSV
	Readable    *entry `json:"readable"`  // the payload of SSV's older files

	ValidatorIndex word `json:"validator_index"`
	CamelIndex     word `json:"validatorIndex"`
	Index          word `json:"index"` // the Beacon API's is the validator's, and another's may count the entries
}

func (e *entry) key() word {
	if e == nil {
		return ""
	}
	return cmp.Or(e.Pubkey, e.Validating, e.Distributed, e.PublicKey, e.Validator.key(), e.Payload.key(), e.Readable.key(), e.Exported, e.Key)
}

var errUnreadKey = errors.New("it has a public key in a field that we do not know: call that field pubkey")

// jsonList gathers the validators of a file.
type jsonList struct {
	all     []Listed
	counted int // the place of the first that has only the field index
}

func validatorsInJSON(text []byte) ([]Listed, error) {
	if !bytes.Contains(text, []byte("{")) {
		return wordsInJSON(text)
	}
	if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("[")) {
		text = fmt.Appendf(nil, "[%s]", text)
	}
	var documents []json.RawMessage
	if err := typed.JSON(text, &documents); err != nil {
		return nil, err
	}
	var list jsonList
	for _, document := range documents {
		if err := list.addDocument(document); err != nil {
			return nil, err
		}
	}
	if list.counted > 0 && slices.ContainsFunc(list.all, Listed.HasKey) {
		return nil, fmt.Errorf("validator %d of its JSON has no public key, as others have, and its index may only count the entries", list.counted)
	}
	return list.all, nil
}

// wordsInJSON reads a list of keys or indices, which is too dense for typed.JSON.
func wordsInJSON(text []byte) (all []Listed, _ error) {
	if !json.Valid(text) {
		return nil, errors.New("it begins as JSON, and is none")
	}
	inner := strings.TrimSpace(string(text))
	if inner = inner[1 : len(inner)-1]; isBlank(inner) {
		return nil, nil
	}
	for element := range strings.SplitSeq(inner, ",") {
		l, ok := validatorIn(strings.TrimSpace(element))
		if !ok || strings.Count(element, `"`)%2 == 1 {
			return nil, fmt.Errorf("validator %d of its JSON: %w", len(all)+1, errNoValidator)
		}
		all = append(all, l)
	}
	return all, nil
}

// addDocument reads each list of an object, or else takes the object for one validator.
func (j *jsonList) addDocument(document json.RawMessage) error {
	var own entry
	if err := typed.JSON(document, &own); err != nil {
		return err
	}
	before, hasUnreadKey := len(j.all), false
	fields := json.NewDecoder(bytes.NewReader(document))
	for _, err := fields.Token(); fields.More(); { // by tokens, so that a field which is there twice is read twice
		name, _ := fields.Token()
		var value json.RawMessage
		if err = cmp.Or(err, fields.Decode(&value)); err != nil {
			return io.ErrUnexpectedEOF
		}
		switch name := strings.ToLower(fmt.Sprint(name)); {
		case value[0] == '[' && slices.Contains([]string{"data", "validators", "distributed_validators", "shares"}, name):
			err = j.addEach(value)
		case own.key() != "", name == "cluster_definition":
		case value[0] == '{' && name == "data":
			err = j.add(value)
		default:
			hasUnreadKey = hasUnreadKey || wholeKey.Match(value)
		}
		if err != nil {
			return err
		}
	}
	switch {
	case own.key() == "" && hasUnreadKey:
		return errUnreadKey
	case own.key() != "" || len(j.all) == before && cmp.Or(own.ValidatorIndex, own.CamelIndex, own.Index) != "":
		return j.add(document)
	case len(j.all) == before && before == 0:
		return ErrNoValidators
	case len(j.all) == before:
		return fmt.Errorf("validator %d of its JSON: %w", before+1, errNoValidator)
	}
	return nil
}

func (j *jsonList) addEach(list json.RawMessage) error {
	if !bytes.Contains(list, []byte("{")) {
		listed, err := wordsInJSON(list)
		j.all = append(j.all, listed...)
		return err
	}
	var entries []json.RawMessage
	err := typed.JSON(list, &entries)
	for i := 0; err == nil && i < len(entries); i++ {
		err = j.add(entries[i])
	}
	return err
}

func (j *jsonList) add(object json.RawMessage) error {
	var e entry
	if err := typed.JSON(object, &e); err != nil {
		return err
	}
	place := len(j.all) + 1
	l, ok := validatorIn(string(cmp.Or(e.key(), e.ValidatorIndex, e.CamelIndex, e.Index)))
	switch {
	case !l.HasKey() && e.key() == "" && holdsKey(string(object)):
		return fmt.Errorf("validator %d of its JSON: %w", place, errUnreadKey)
	case !ok || !l.HasKey() && e.key() != "":
		return fmt.Errorf("validator %d of its JSON: %w", place, errNoValidator)
	case cmp.Or(e.key(), e.ValidatorIndex, e.CamelIndex) == "":
		j.counted = cmp.Or(j.counted, place)
	}
	j.all = append(j.all, l)
	return nil
}
