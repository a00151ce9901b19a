# A yes reserves the absence

**2027-01-10 · holds**

**Result:** When all members ask at the same moment, exactly f hear yes: 1 of 4 and 2 of 7, in ten tries each, in virtual time. With frames lost, doubled and overtaken, no more than f ever do, in 300 drawn runs. It costs no duty.

## The problem

`status --can-stop` judged only the present. In a trial two members both heard yes and stopped, and 8 of 57 validators stopped with them. The manual admitted it.

## The options

Only the last was built.

| Way | Why not |
|---|---|
| Announce the stop in the profile, wait a slot, and let the lower id win | Safe only if every frame comes within the wait, and each answer takes 12 s. Ids are local: two pools may order two operators differently |
| Each fellow grants a lease, and keeps it | A fellow that restarts forgets its leases, unless it saves them. A lease must then be released at each fellow, and a lost release blocks until it expires |
| Ask all, and ignore a later asker by a drawn rank | Our first design, and wrong for f = 2. c hears of b and is granted; a then hears of c, and ignores b; b has ignored c, and counts only a. Three of seven leave |
| The same, with Lamport's tickets for ranks | Sound, but a liar can send the highest ticket, and the order is then gone for good |
| Turns by colour, on the chain's clock | Needs a pool that was placed by colours. It can be built on this |
| **Raise a claim, then ask each fellow for its own** | |

## The rule

An operator raises its claim before it asks, and counts every claim that it hears of, granted or not. Of any members that hear yes, the last to raise its claim has heard of all the others. No clock, order or stored state enters that argument.
A drawn number only breaks ties: an asker gives way to a lower one, and asks a higher one again until that has given way. Two can still both hear no, if the one that they gave way to loses to a third. They are told to ask again.

- **The owner alone holds the claim.** A fellow that has restarted asks like any other. The claim ends with the process, which is the release on return. A worker that crashed between the yes and the stop lost it too, so it now [lies in a file](../bugs/M2222.md) until the stop begins.
- **It lasts 1 to 15 minutes.** It has only to last until the stop, since the fellows then see that the operator has gone.
- **No answer is no yes.** A linked fellow that stays silent for 3 s counts as leaving.
- **A GET sends nothing.** Anybody who reaches the status port could otherwise spend our budget of frames at every peer. It goes by the reservations that fellows have pushed to us. A reservation takes a POST with the folder's token.

## A liar

Nothing that signs reads a claim, and nor does a stop. A liar can claim for ever, ask for ever or stay silent, and so make its fellows hear no, within 6 s. Each no names it, and nobody can claim for another.
It could do the same before, by calling itself unsound, and a committee of four with a liar has indeed no member to spare. A liar that hides its claim is the fault that f allows for.

## Beside v0.3.1

It knows no claim, but it counts on no peer whose profile lacks `sound`. So while we claim, such a peer gets a profile without it, which asks for its own. We wait for that before we say yes. A profile has no nonce, so another that crosses ours can pass for the answer.
On real processes, v0.3.1 said no just after our yes, which took 15 ms, and yes again after the cancellation.
Its own yes stays unknown to us, and our answer says so, with its name. The new command also meets a running v0.3.1, in the very upgrade: it then asks by GET, and says that nothing is reserved.

## Left open

Two forwarders that share no committee do not ask each other, so each could take the other for the spare. The claim now [reaches their guests](../bugs/M2223.md).
A script that ran `status --can-stop` as a monitor now holds a reservation for good. Its fellows see its name, and the changelog says to add `--dry-run`.
