# Real power cuts during resharings

**The question.** The vault now appends each change. Does a real cut of power, which drops what the kernel has not written, lose a share that a member has confirmed?
One machine cannot answer that: a killed process leaves its page cache behind, and the simulated disk is our own idea of a disk.

**The smallest cluster.** A hub with the chain and the pool, and four hosts of two operators each, so that a cut takes at most two members.
