package input

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/splitkey/splitkey/internal/base/typed"
)

// entry has the fields in which other programs keep a validator's own public key. It reads none of a share's.
type entry struct {
	Pubkey      string      `json:"pubkey"`                 // deposit data, a keystore, and the Beacon API
	Validating  string      `json:"validating_pubkey"`      // the Keymanager API
	Distributed string      `json:"distributed_public_key"` // Charon
	PublicKey   string      `json:"publicKey"`              // SSV
	Index       json.Number `json:"index"`
	Validator   *entry      `json:"validator"` // the Beacon API
	Payload     *entry      `json:"payload"`   // SSV
	Readable    *entry      `json:"readable"`  // the payload of SSV's older files
}

func (e *entry) key() string {
	if e == nil {
		return ""
	}
	return cmp.Or(e.Pubkey, e.Validating, e.Distributed, e.PublicKey, e.Validator.key(), e.Payload.key(), e.Readable.key())
}

func validatorsInJSON(text []byte) (all []Listed, _ error) {
	names, err := namesInJSON(text)
	if err != nil {
		return nil, err
	}
	for i, name := range names {
		l, ok := validatorIn(name)
		if !ok {
			return nil, fmt.Errorf("validator %d of its JSON: %w", i+1, errNoValidator)
		}
		all = append(all, l)
	}
	return all, nil
}

func namesInJSON(text []byte) (names []string, _ error) {
	if !bytes.Contains(text, []byte("{")) { // a list of keys or indices, which is too dense for typed.JSON
		if !json.Valid(text) {
			return nil, errors.New("it begins as JSON, and is none")
		}
		return typed.List(strings.Trim(string(bytes.TrimSpace(text)), "[]")), nil
	}
	var files []struct {
		entry
		Charon     []entry         `json:"distributed_validators"`
		SSV        []entry         `json:"shares"`
		Validators []entry         `json:"validators"`
		Data       json.RawMessage `json:"data"`
	}
	if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("[")) {
		text = fmt.Appendf(nil, "[%s]", text)
	}
	if err := typed.JSON(text, &files); err != nil {
		return nil, err
	}
	for _, file := range files {
		entries := append(append(file.Charon, file.SSV...), file.Validators...)
		if file.key() != "" || file.Index != "" {
			entries = append(entries, file.entry)
		} else if len(entries) == 0 && file.Data != nil {
			var err error
			if entries, err = typed.JSONList[entry](file.Data); err != nil {
				return nil, err
			}
		}
		if len(entries) == 0 {
			return nil, ErrNoValidators
		}
		for _, e := range entries {
			names = append(names, cmp.Or(e.key(), e.Index.String()))
		}
	}
	return names, nil
}
