package migrate

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/splitkey/splitkey/internal/base/sparsejson"
	"github.com/splitkey/splitkey/internal/base/tbls"
)

// This file has the forms in which other tools save a history, besides the EIP's own.

// number is a slot, an epoch or a version. The EIP puts it in quotes, and some tools do not.
type number uint64

func (n number) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, `"%d"`, n), nil }

func (n *number) UnmarshalJSON(text []byte) error {
	parsed, err := strconv.ParseUint(string(bytes.Trim(text, `"`)), 10, 64)
	if err != nil {
		return fmt.Errorf("%.30q is no whole decimal number, as a slot, an epoch or a version is", bytes.Trim(text, `"`))
	}
	*n = number(parsed)
	return nil
}

// publicKey may lack its 0x, as it does in a keystore.
type publicKey tbls.PublicKey

func (k publicKey) MarshalText() ([]byte, error) { return tbls.PublicKey(k).MarshalText() }

func (k *publicKey) UnmarshalText(text []byte) error {
	digits := bytes.TrimPrefix(bytes.ToLower(text), []byte("0x"))
	return (*tbls.PublicKey)(k).UnmarshalText(append([]byte("0x"), digits...))
}

// unwrapHistory returns the history in a Keymanager API's answer to DELETE /eth/v1/keystores, or in the JSON string
// that was cut out of one. It returns any other text as it is.
func unwrapHistory(data []byte) ([]byte, error) {
	if bytes.HasPrefix(data, []byte("SQLite format 3")) {
		return nil, errors.New("it is a client's database: have that client export its slashing protection as JSON")
	}
	var answer struct {
		History json.RawMessage `json:"slashing_protection"`
	}
	if json.Unmarshal(data, &answer) == nil && answer.History != nil {
		if err := checkAnswer(data); err != nil {
			return nil, err
		}
		data = answer.History
	}
	var quoted string
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte(`"`)) && json.Unmarshal(data, &quoted) == nil {
		data = []byte(quoted)
	}
	return data, nil
}

// checkAnswer refuses an answer whose history may be incomplete: a client goes on signing with a key that it failed to
// delete. It also refuses a file that has a history of its own beside the answer's.
func checkAnswer(data []byte) error {
	var answer struct {
		Metadata json.RawMessage
		Data     []struct{ Status string }
	}
	if sparsejson.Check(data, sparsejson.Objects) != nil || json.Unmarshal(data, &answer) != nil || answer.Metadata != nil {
		return errors.New("it has slashing_protection, but is no answer of the Keymanager API: give that field alone")
	}
	for i, key := range answer.Data {
		if strings.EqualFold(key.Status, "error") {
			return fmt.Errorf("the client says in it that it could not delete key %d, SO IT MAY STILL SIGN: "+
				"stop that client, and export its history again", i+1)
		}
	}
	return checkNoFieldTwice(data)
}
