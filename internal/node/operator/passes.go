package operator

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// PassesFile has the result of the doctor's last rehearsal. It may be deleted.
const PassesFile = "rehearsal.json"

// Passes says for which forks some beacon nodes have passed the doctor's rehearsal.
type Passes struct {
	Nodes []string `json:"beacon_nodes"` // by their names in the status
	Forks []string `json:"forks"`
}

// Save leaves no file unless a fork has passed. It refuses another user, such as root, since the operator could not read that user's file.
func (p Passes) Save(dir string) error {
	if len(p.Forks) == 0 {
		return os.RemoveAll(filepath.Join(dir, PassesFile))
	}
	folder, err := os.Stat(dir)
	if err != nil {
		return err
	}
	if owner, known := folder.Sys().(*syscall.Stat_t); known && int(owner.Uid) != os.Geteuid() {
		return errors.New("the folder is another user's")
	}
	text, _ := json.Marshal(p) // strings always have a JSON form
	return disk.Save(filepath.Join(dir, PassesFile), text)
}

// passedForks returns none once the operator has other nodes than were rehearsed.
func (o *operator) passedForks() []string {
	var passes Passes
	text, err := os.ReadFile(filepath.Join(o.dir, PassesFile))
	if err != nil || json.Unmarshal(text, &passes) != nil {
		return nil
	}
	var nodes []string
	for _, node := range o.node.Health() {
		nodes = append(nodes, node.Address)
	}
	if !slices.Equal(nodes, passes.Nodes) {
		return nil
	}
	return passes.Forks
}
