# Firing many faults at one moment

**2027-01-04 · commit 7e00bb0 · holds**

**Result:** The devnet sends its signals from real-time threads, one for every 64 operators. The last of 100 signals was at most 7 ms late.

A scenario may kill or pause every operator at the peak of a slot. Each signal wakes a process, which competes with
the launcher for a core, so the last signal can come well after the first.

We paused, resumed and killed 100 operators at once, and read from `faults.jsonl` how late the last signal was. The
32-core machine was shared, with a load average of 70 to 120 for the first two rows and about 20 for the third. Each
figure is one run, so the third row shows the quieter machine as much as the change.

| The signals are sent by | pause | resume | kill |
|---|---|---|---|
| one thread at nice -20 (two runs) | 3, 11 ms | 16, 16 ms | 18, 9 ms |
| one real-time thread | 2 ms | 8 ms | 4 ms |
| a real-time thread for every 64 operators | 0 ms | 7 ms | 3 ms |

We kept the last row's method. We had guessed that nice -20 would be enough. Where real time is not allowed the launcher asks for the nice value instead,
and failing both it runs as it is. In every case the record has the measured times.

A restart is not a signal. Starting 100 processes at once took up to 240 ms on the busy machine, and 110 ms on the quieter one.
The record at first showed 5 ms, because the time was read before the start. The time is now read after the start.
