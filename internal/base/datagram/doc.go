// Package datagram carries a link's short frames over UDP, so that a lost packet holds nothing up.
//
// A Port is a process's one UDP socket. A Flow is one link's use of the port. The link's stream gives the flow its
// keys and the other end's IP address, and carries whatever the flow cannot.
//
// The rules:
//
//  1. A flow takes frames only while it is up: the other end has lately shown that it hears us.
//  2. A frame goes out once. While the port has lately seen a loss, the frame goes out two or three times.
//     One peer's losses alone count only for the frames to that peer.
//  3. A frame that is not acknowledged in time becomes a repair, which the link sends on its stream.
//     The flow is then down, and sends probes ever more rarely until one is answered.
//  4. Frames may overtake each other. The receiver drops a frame that it has had, also if it comes as a repair.
//     Only a repair that 64 later frames have overtaken can arrive twice.
//  5. An acknowledgement waits a moment for a frame that goes the same way. While no loss is remembered,
//     a frame that has time lets it wait until the duty is over. The last release ignores that leave.
//
// The guards:
//
//   - Each direction of a flow has a key of its own, and each datagram a number that is its nonce.
//     A datagram that is altered, repeated, reflected or from an earlier link is dropped, and changes nothing.
//   - A flow sends only to the IP address at the other end of its stream, which TCP's handshake has proved.
//     So nobody can aim our datagrams at a third party. A stranger gets no answer.
//   - Frames wait for the link's budget in an inbox of bounded size. Other datagrams have an allowance.
//
// format.go has the bytes, and journal/decisions/datagrams.md has the reasons and the numbers.
package datagram
