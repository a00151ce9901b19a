// Package packets puts each operator of a scenario in a network namespace of its own, and carries their IP packets.
//
// A namespace has a loopback and one TUN device. This process reads every packet from the sender's device, and writes
// it to the receiver's when the scenario says. So delays, losses and limits fall under the kernel's own TCP and UDP.
//
// The namespaces have no names, and no link to the machine's own network. They end with the last process that uses
// them, so even SIGKILL leaves nothing to clean up. journal/decisions/real-packets.md has the reasons.
//
// Packets have at most 1,500 bytes. One between two operators meets:
//
//   - `isolate`, `partition`: it is dropped. So TCP backs off, and a link can stay silent after the event has ended.
//   - `uplink_mbit`: one queue for all that its sender sends, headers and acknowledgements included. A packet that would
//     wait there for over 100 ms is dropped.
//   - `loss_percent`: it is lost by an independent draw, if the two are in different regions. With only one region, every
//     path loses packets.
//   - `rtt_ms`, `jitter_ms`, `slow`: the delay. No packet overtakes another on the same path.
//   - `nat`: a masquerading router, with a new public port for each flow. Only the address and port that were called get
//     in, so no hole can be punched. A flow of UDP is forgotten after 30 s.
//
// Besides:
//
//   - The way to the beacon node is a plain TCP proxy on each namespace's loopback. None of the above touches it.
//   - The pool has a namespace too. Its packets are not delayed, lost or limited, but NAT stops them.
//   - Each partial in the record has `sent_ms`: when its sender handed it to the link. The audit judges a late release by
//     that moment, and not by the arrival.
//   - The run ends with a line that counts the packets since the set-up by their fate. Late ones were delivered over 10
//     ms after their time, because the machine was busy.
//   - An operator's status port is inside its namespace. To reach it: `nsenter --net -t $(cat DIR/operators/1/pid)
//     bin/splitkey status --dir DIR/operators/1`.
//   - Only `devnet run` makes real packets and moves. Runs on several machines and in virtual time refuse them. A script
//     in virtual time has `SetNAT` and `Move` instead.
package packets
