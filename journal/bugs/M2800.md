# M2800: after a restart, some peers never heard that an operator was sound again, and so could never stop

**Status.** Fixed. An operator on v0.3.1 can still leave a peer untold after its own restart.

**Found by.** The first upgrade of 600 operators on a quiet machine: [the runs](../evidence/tenfold-on-one-machine.md#the-waves).

**How it showed.** 44 of the second wave's 150 operators heard no from `status --can-stop` for 55 slots, until the run ended. Each named up to three peers of the first wave as unsound by their own word. Those were 20 healthy operators, and each was named by only one to five of its peers.

**Cause.** An operator greets each new link with its profile, and later told a change only to the peers whose own profile it had. That comes half a round trip after the link.
A starting operator becomes sound when few of its dials are left, so just while links come quickly. Those of that moment kept the greeting for good. The same gap could keep bad news from a peer, which might then hear a wrong yes.

**Fix.** A change goes to every peer that was ever sent a profile. A peer keeps the profile that arrives last, and a datagram can overtake the greeting on the stream, so news that closely follows another profile is repeated once. A number in the frame would be simpler, but v0.3.1, which does the asking in an upgrade, would not read it.

**Cost.** One more frame on each link that came up in the seconds before a change.

**Tests.** `TestAChangeReachesAPeerWhoseOwnProfileIsStillOnItsWay` and `TestNewsThatOvertakesTheProfileBeforeItIsRepeatedOnce`. Both failed before.
