// Package virtual runs whole operators, a pool and the simulated chain inside one test, in virtual time.
//
// Everything is the real code: operator.Run, TLS links, the key manager, the beacon client and the pool's coordinator.
// Only the network is in memory, and time is that of a testing/synctest bubble. So an epoch of Ethereum's slots passes
// in a fraction of a second, and a busy machine cannot make a duty late. A run leaves the same record as a run of
// `devnet`, and the same audit judges it. example_test.go shows each kind of test.
//
// Computing takes no virtual time, so a run says nothing about speed. Goroutines interleave differently in each run,
// so a seed does not replay one: package sim is for that.
//
// Virtual time passes only while every goroutine waits on a channel, a timer or a WaitGroup. If a test hangs, look for
// a goroutine that waits for a sync.Mutex whose holder waits on a timer.
//
// To keep a run's record and logs, give `go test` the flags `-artifacts -outputdir DIR`.
//
// These things are not real:
//
//   - The network is in memory, with no TCP timeouts, and no loss but of the datagrams that a test drops. The slashing
//     store's fsync is left out; a power cut drops what the store did not ask to sync.
//   - A kill cuts the process off from the network and its slashing store, and then ends it. A pause holds its loop and
//     its traffic, but not its other timers.
//   - The commands of `cmd/splitkey` do not run. A test calls the functions behind them.
package virtual
