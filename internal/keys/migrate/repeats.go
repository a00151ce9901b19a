package migrate

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
)

// historyFields are the names that ParseInterchange reads.
var historyFields = bytes.Fields([]byte("metadata interchange_format_version genesis_validators_root " +
	"data pubkey signed_blocks signed_attestations slot source_epoch target_epoch slashing_protection"))

// checkNoFieldTwice fails if an object in a valid JSON text has one of a history's fields twice.
// encoding/json would keep only the last, and so forget signatures. It also ignores the case of a name.
func checkNoFieldTwice(text []byte) error {
	var open []uint16 // for each object that we are in, a bit for each field so far
	var last []byte   // the latest string, with its quotes
	for at := 0; at < len(text); at++ {
		switch text[at] {
		case '{':
			open = append(open, 0)
		case '}':
			open = open[:len(open)-1]
		case '"':
			last = stringAt(text[at:])
			at += len(last) - 1
		case ':':
			field := fieldNamed(last)
			if field < 0 {
				continue
			}
			if open[len(open)-1]&(1<<field) != 0 {
				return fmt.Errorf("it has %q twice in one object, as if two files were joined by hand: "+
					"export it again, or import each file by itself", historyFields[field])
			}
			open[len(open)-1] |= 1 << field
		}
	}
	return nil
}

// stringAt returns the JSON string with which a text begins.
func stringAt(text []byte) []byte {
	end := 1
	for ; text[end] != '"'; end++ {
		if text[end] == '\\' {
			end++
		}
	}
	return text[:end+1]
}

// fieldNamed returns the place in historyFields of a JSON string, or -1.
func fieldNamed(quoted []byte) int {
	name := quoted[1 : len(quoted)-1]
	if bytes.IndexByte(name, '\\') >= 0 {
		var unescaped string
		_ = json.Unmarshal(quoted, &unescaped) // the text is valid
		name = []byte(unescaped)
	}
	return slices.IndexFunc(historyFields, func(field []byte) bool { return bytes.EqualFold(field, name) })
}
