package codec

import (
	"bytes"
	"testing"
)

// A note is a lasting record. Version 3 has lost the field Colour, and gained the field Limit.
type (
	noteV2 struct {
		Text      string  `codec:"1,text"`
		Colour    string  `codec:"2,colour"`
		Signature [1]byte `codec:"3,signature,unsigned"`
	}
	note struct {
		Text      string  `codec:"1,text"`
		Signature [1]byte `codec:"3,signature,unsigned"`
		Limit     uint8   `codec:"4,limit"`
		Original  Original
	}
)

// A folder holds notes, and is not a lasting record. Version 1 had a single note.
type (
	folderV1 struct {
		Note *note `codec:"1,note"`
	}
	folder struct {
		Notes []*note `codec:"2,notes"`
	}
)

func noteFromV2(old noteV2) note { return note{Text: old.Text, Signature: old.Signature, Limit: 9} }

func folderFromV1(old folderV1) folder { return folder{Notes: []*note{old.Note}} }

var (
	noteFormat   = Define("note", 3, Earlier(1, noteFromV2), Earlier(2, noteFromV2))
	folderFormat = Define("folder", 2, Earlier(1, folderFromV1))
)

// Records that earlier builds wrote.
const (
	redValue     = "\xa3\x01\x62hi\x02\x63red\x03\x41\x07"
	redNoteV2    = "\x83\x64note\x02" + redValue
	folderHeader = "\x83\x66folder\x02\xa1\x02\x81" // and one note
)

func TestALastingRecordIsWrittenAndHashedAsItWasRead(t *testing.T) {
	read := must(noteFormat.Decode([]byte(redNoteV2)))
	if want := (note{"hi", [1]byte{7}, 9, redNoteV2}); *read != want {
		t.Fatalf("got %+v, want %+v", *read, want)
	}
	read = must(noteFormat.DecodeText(noteFormat.EncodeText(read)))
	if got := noteFormat.Encode(read); string(got) != redNoteV2 {
		t.Errorf("it is written as %q", got)
	}
	unsigned := noteFormat.Unsigned(*read)
	if got := noteFormat.Encode(&unsigned); string(got) != redNoteV2[:len(redNoteV2)-1]+"\x00" {
		t.Errorf("it is signed as %q", got)
	}
}

func TestAChangedRecordIsOfThisBuildsVersion(t *testing.T) {
	for name, change := range map[string]func(*note){
		"a field of both versions":   func(n *note) { n.Text = "ho" },
		"a field of the new version": func(n *note) { n.Limit = 0 },
		"the signature":              func(n *note) { n.Signature[0]++ },
	} {
		changed := must(noteFormat.Decode([]byte(redNoteV2)))
		change(changed)
		fresh := *changed
		fresh.Original = ""
		if !bytes.Equal(noteFormat.Encode(changed), noteFormat.Encode(&fresh)) {
			t.Errorf("the change of %s is not written", name)
		}
		if noteFormat.Unsigned(*changed) != noteFormat.Unsigned(fresh) {
			t.Errorf("after the change of %s, the old bytes are hashed", name)
		}
	}
}

func TestALastingRecordKeepsItsVersionInsideAnother(t *testing.T) {
	const noteV3 = "\x83\x64note\x03\xa3\x01\x62hi\x03\x41\x07\x04\x09"
	for _, nested := range []string{redValue, redNoteV2, noteV3} {
		read := must(folderFormat.Decode([]byte(folderHeader + nested)))
		read = must(folderFormat.DecodeText(folderFormat.EncodeText(read)))
		if got := folderFormat.Encode(read); string(got) != folderHeader+nested || read.Notes[0].Limit != 9 {
			t.Errorf("%q was read as %+v, and written as %q", nested, read.Notes[0], got)
		}
	}
	for nested, want := range map[string]string{
		"\x83\x64note\x01" + redValue: "canonical",
		"\x83\x64note\x03" + redValue: "(limit): it is missing",
		"\x83\x64note\x04" + redValue: "reads none after version 3: upgrade Splitkey",
		"\x83\x64nose\x02" + redValue: `its kind is "nose"`,
	} {
		_, err := folderFormat.Decode([]byte(folderHeader + nested))
		checkRefused(t, nested, err, want)
	}
}

func TestTheHeaderOfANestedTextMayStandAnywhere(t *testing.T) {
	read := must(folderFormat.DecodeText([]byte(`{"notes": [null,
		{"colour": "red", "signature": "0x07", "splitkey_format": "note", "text": "hi", "version": 2}
	], "splitkey_format": "folder", "version": 2}`)))
	if read.Notes[0] != nil || read.Notes[1].Original != redNoteV2 {
		t.Errorf("got %+v", read.Notes)
	}
}

func TestAnyOtherRecordIsConvertedAroundTheLastingOnes(t *testing.T) {
	read := must(folderFormat.Decode([]byte("\x83\x66folder\x01\xa1\x01" + redNoteV2)))
	if got := folderFormat.Encode(read); string(got) != folderHeader+redNoteV2 {
		t.Errorf("it is written as %q", got)
	}
}

type briefStatement struct {
	Text      string `codec:"1,text"`
	Signature string `codec:"2,signature,unsigned"`
}

var briefFormat = Define[briefStatement]("brief statement", 1)

func TestARecordThatIsNotLastingCanBeUnsigned(t *testing.T) {
	if got := briefFormat.Unsigned(briefStatement{"text", "signature"}); got != (briefStatement{Text: "text"}) {
		t.Errorf("got %+v", got)
	}
}
