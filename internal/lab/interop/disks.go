package interop

import (
	"syscall"

	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// diskFolders are an operator's folders. The first holds the others.
var diskFolders = []string{".", operator.PoolsDir, operator.DataDir}

// disks has a copy of diskFolders for each of some operators.
type disks map[int][]faults.Folder

func (o *operators) copyDisks(of ...int) (disks, error) {
	copies := disks{}
	for _, i := range of {
		for _, name := range diskFolders {
			folder, err := faults.ReadFolder(o.site.path(operatorDir(i), name))
			if err != nil {
				return nil, err
			}
			copies[i] = append(copies[i], folder)
		}
	}
	return copies, nil
}

func (o *operators) restoreDisks(copies disks) error {
	for i, folders := range copies {
		for j, name := range diskFolders {
			if err := folders[j].Write(o.site.path(operatorDir(i), name)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *operators) killAll() {
	for _, running := range o.running {
		running.stop(syscall.SIGKILL)
	}
}
