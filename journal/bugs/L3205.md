# L3205: consolidations and top-ups overfilled a target

**Status.** Fixed. Found by an outside tester (a model). Case: two-files-overfill-one-target, queued-consolidations-overfill-a-target and top-up-overfills-a-target.

**How it showed.** A target ended with more than 2,048 ETH, while another had room.

**Cause.** Room counted only the state's pending consolidations, and a top-up did not look at it.

**Fix.** [The one forecast](../decisions/one-forecast.md) reads both contracts' queues, and the unsent files of each folder that shares the store.

**Cost.** The execution node must take a state override. The store has a new document.

**Test.** `TestRequestsInTheContractsQueueTakeRoom`, `TestWrittenRequestsTakeRoomInEachFolderUntilTheyAreMovedAway`, `TestAWrittenTopUpCountsOnce`.
