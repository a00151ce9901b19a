package poollog

// FillBranch has the next entry of a branch find it full.
func (l *Log) FillBranch() { l.branchWeight = mostInBranch }

// BranchBytes returns the size of the entries that wait for a takeover to be followed.
func (l *Log) BranchBytes() (size int) {
	for i := range l.branch {
		size += len(DecidedFormat.Encode(&l.branch[i]))
	}
	return size
}
