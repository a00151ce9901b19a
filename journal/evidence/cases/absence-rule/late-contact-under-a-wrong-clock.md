# One late contact while the clock is ahead stops a member's signing, after the clock is put right
Kind: missed duties of every kind; a REGRESSION from v0.4.0, made by 87cf0717
Takes: a member's wall clock an hour ahead for some slots, and a 3 s loss of its links meanwhile. One dead member makes it show
Seen: on c0a94cb7, real processes (the lab's clock seam), 1 of 1: 18 of 180 duties, none after the clock was right. v0.4.0: 126, all that were possible. Control (1.8 s): 126

Cause: contact.firstOpen in recovery/absence.go is a slot by our wall clock, and no start lowers it. By reading, the member drops task frames until true time reaches that slot, or its process ends.

**Retest on 29648e0e:** passes, 126 of 180.
