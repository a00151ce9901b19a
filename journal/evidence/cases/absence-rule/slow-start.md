# A worker that takes over 2 s to open its folder starts twice, and near an epoch's end loses the next epoch
Kind: missed duties; a REGRESSION from v0.4.0
Takes: a worker's restart 3.4 s before an epoch, with a folder that takes 2.7 s to open (here, slow fsyncs). One dead member makes it show
Seen: on c0a94cb7, real processes, 2 of 2: 39 of 72 duties. v0.4.0: 72. Control (fsyncs 100 ms late): 72

Its log has "started in slot 4003", "the start is proven", and then "for 2.7s we had no peer" and "started in slot 4004".

Cause: AwaitContact counts from the launch, but no hail leaves before Driver.Open. The first contact is then a second start.

**Open.** absence has recorded it as a cost.
