// Package devnet runs a scenario with real processes, and leaves a record of it.
//
// A run has five parts. Prepare deals the keys and writes the folders. Chain serves the simulated
// chain, and starts it once every operator is ready. Host runs a range of operators and their faults.
// Gather merges what those two recorded, and Audit judges it. Run does the first four on one machine.
// The operators can also make the keys themselves, before the chain starts: Run or Keys has them do so.
//
// # Processes
//
// Children die with the launcher, even if they are paused and it gets SIGKILL.
//
// An operator runs as the real `splitkey run`, found beside `devnet`, if it needs no seam: no partials recorded, no
// network delay, and no fault inside its process. Any other runs the same `operator.Run` under a hidden command, with
// seams that follow a timetable of its own faults. The operator's code never sees that timetable, or the scenario.
//
// Each operator's `GOMAXPROCS` is its share of the cores by seats: 1 as a rule when operators outnumber cores, at least 2
// for one with four times the mean seats, at most 8, and `cores` for one that is pinned.
//
// CPU is read from the operating system, for the measured slots, and includes keepers, killed processes and twins. A
// keeper's private memory is added to its worker's peak.
//
// Each operator's `max_clock_skew` is 500 ms or an eighth of a slot, whichever is less. Every operator verifies every
// key's proof in the pool's log. Where operators times validators exceed 100,000, those of one host verify each proof
// from before genesis only once between them. A dealer's keys belong to the run's pool too, and pass the same start
// rules. The pool's log does not list them, so no pool command can change them.
//
// # The run's folder
//
// Beside the record, it has:
//
//   - `operators/ID/`: the operator's whole folder, and while it runs its worker's `pid`, its `keeper-pid`, and the `url`
//     of its status.
//   - `pool/`: after a DKG, the pool's folder. Here, as for the operators, the password lies beside the vault.
//   - `logs/ID.log`: its output, over all its starts; `ID-twin.log` for its twins.
//   - `lab/`, `host/`, `chain.json`: the drawn scenario, and the launcher's own notes.
//
// # How the faults are made
//
// The brackets say who makes each.
//
//   - `kill`, `pause` (launcher): signals. Where kills overlap, the operator starts when the last ends, and each damages
//     the disk as it begins. One that starts during a pause is stopped at once.
//   - `disk: power_loss` (both): the operator's file system keeps a copy outside the process: each file's synced bytes,
//     and the names at the folder's last sync. After the kill the data folder is rebuilt from that alone.
//   - `disk: stale` (launcher): a copy taken at its time. A time before the run gives the oldest copy there is, from
//     before genesis was known.
//   - `disk: corrupt` (launcher): one to eight bytes of each file in `data/` are changed.
//   - `move` (launcher): while the operator is down, it gets a new port, or with real packets a new IP address. The
//     launcher runs `splitkey record --address` and sets `listen`, and tells nobody else.
//   - `twin` (launcher): a copy of the folder with the same timetable, on another port. Peers know only the first one's
//     address, so the twin dials. Kills, pauses and pins touch only the first.
//   - `pin` (launcher): every thread of every process of the run is moved. Each pinned operator has cores of its own.
//     Linux only.
//   - `network` (receiver): half the round trip, plus jitter, in order. A link holds 1 MiB in flight, then pushes back.
//   - `isolate`, `partition` (operator): frames are dropped, above the links, so it makes no difference whether they
//     would go by stream or by datagram. The same holds for `network` and `slow`. The connections stay up, so nobody is
//     told.
//   - `slow`, `slow_disk` (operator): delays add up. None reaches more than a slot past its event, when the operator
//     counts as healthy again.
//   - `full_disk` (operator): a write stops half way with ENOSPC, and no file can be made.
//   - `clock` (operator): the wall clock is off; the monotonic clock is not.
//   - `lie` (operator): the adversary wraps the engine, and holds the keys of all Byzantine operators of the run.
//     Meanwhile it cheats in any DKG or resharing, in another way for each validator; `silent`, `withhold` and `stall`
//     also stop answering the pool, each at a step of its own.
//   - `how: wrong_target` (operator): in attestations the adversary proposes, votes for and signs another target root:
//     one that an honest member has voted for, or else a made-up one. In other duties it follows the protocol.
//   - `how: repeat_packets` (operator): as a forwarder, the liar passes nothing on and repeats each knock. It also sends
//     a peer behind NAT one segment 7,000 times a second, with its own key and the reader key. It tells no lie in the
//     duties.
//   - `how: take_fees` (operator): the adversary tries to have blocks pay the pool little or nothing.
//   - the rest (chain): each operator has its own view of the chain.
//
// `faults.jsonl` has the measured times of what the launcher did. The other faults follow the clock by themselves, so
// their planned times are the real ones. The launcher sends all signals of one moment before it does anything slow, from
// threads of real-time priority where the system allows it (on Linux, as root). Starts take longer than signals: many at
// once can spread over some hundreds of milliseconds.
package devnet
