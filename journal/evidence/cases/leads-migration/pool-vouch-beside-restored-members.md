After a move, three former members return from old disks, with a node that finalises nothing since then. The guardian gives `pool vouch`.
