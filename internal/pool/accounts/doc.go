// Package accounts keeps what the chain has paid a pool's validators, for the pool's life, and reports it.
//
// A Keeper books each final epoch once, as a file that never changes (store.go, sheet.go). The file names a validator by
// its position in the pool's log, and its members by their generation. The log keeps both for ever, so a report
// (report.go) can group the same lines by validator, by customer or by operator. Payouts (payouts.go) divide those sums.
//
// An epoch that is not booked is a Gap, and never counts as zero.
package accounts
