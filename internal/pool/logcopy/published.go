package logcopy

import (
	"context"
	"errors"
	"math"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// published is the folder's cluster file as a source of records. It is read when it is first asked.
type published struct {
	read func() (lane.List, map[[32]byte][]byte)
}

var errNotPublished = errors.New("the cluster file lacks it")

func publishedIn(f *folder.Folder) published {
	return published{sync.OnceValues(func() (lane.List, map[[32]byte][]byte) {
		file, err := clusterfile.Load(f.Path(folder.ClusterFile))
		if err != nil { // there is none, or it is damaged
			return lane.List{}, nil
		}
		var headers []anchor.Header
		bodies := map[[32]byte][]byte{}
		for _, record := range file.Records {
			headers, bodies[record.Header.BodyHash] = append(headers, record.Header), record.Body
		}
		return lane.List{}.Append(headers...), bodies
	})}
}

func (p published) Headers(_ context.Context, _ anchor.Lane, end anchor.Tip, have uint64) (anchor.Run, error) {
	list, _ := p.read()
	if run, ok := list.Run(end, have, math.MaxInt); ok {
		return run, nil
	}
	return anchor.Run{}, errNotPublished
}

func (p published) Body(_ context.Context, _ anchor.Lane, h anchor.Header) ([]byte, error) {
	if _, bodies := p.read(); bodies[h.BodyHash] != nil {
		return bodies[h.BodyHash], nil
	}
	return nil, errNotPublished
}
