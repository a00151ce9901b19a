package beacon

import "net/http"

// LacksVotes reports whether a request for an aggregate or a contribution has failed because the node has no such votes.
func LacksVotes(err error) bool { return refusedWith(err, http.StatusNotFound) }
