// Package poollog reads the log of a pool that began before Ethereum ordered logs, and begins that pool's lane from it:
// see [Begin]. No build writes such a log any more, and the fold here must accept just what earlier builds accepted.
//
// The guardian signed each [Mandate], and the hot key carried it out. 2f+1 of the pool's witnesses, which were operators,
// decided each [Entry]. They also judged all that took a clock, so nothing here does.
//
// Three things differ from the lane's fold, in package poolstate:
//
//   - A generation could be dealt again, to the same members, and each sharing could get later watermarks.
//   - An import's watermark needed no proof by the key's owner.
//   - A [Takeover] continued the log after one of its entries, with other witnesses, and dropped all later entries.
//
// The log ends at the entry that the lane's opening names: see [Ending].
package poollog
