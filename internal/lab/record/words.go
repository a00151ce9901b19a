package record

import (
	"path/filepath"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// WordsDir has a file of Word for each process, named as those of PartialsDir are.
const WordsDir = "words"

// Said is what a Word says.
type Said string

// What members tell each other on the way to a signature.
const (
	LeavesUnused Said = "unused"     // the sender knows of no use of these leaves
	LeavesTossed Said = "coin"       // it would sign a root at these leaves
	SlotBegun    Said = "slot_begun" // its answer to a lender
)

// Word is a frame on which a signature can rest. Its sender records one about leaves, and its receiver an answer.
type Word struct {
	AtMS      int64               `json:"at_ms"`
	From      uint32              `json:"from"`
	Said      Said                `json:"said"`
	Slot      duty.Slot           `json:"slot"`
	Validator duty.ValidatorIndex `json:"validator"`
	Leaves    []uint32            `json:"leaves,omitempty"`
	Root      duty.Root           `json:"signing_root,omitzero"`
}

// CreateWords is CreatePartials for one process's words.
func CreateWords(dir string, operator uint32) (*Appender[Word], error) {
	return createForProcess[Word](filepath.Join(dir, WordsDir), operator)
}

// EachWord is EachUse for the words. It also gives the operator that has recorded each.
func EachWord(dir string, visit func(by uint32, w Word)) (isRecorded bool, _ error) {
	return eachOfProcesses(filepath.Join(dir, WordsDir), visit)
}
