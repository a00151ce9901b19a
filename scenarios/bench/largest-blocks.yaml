# A proposal in every slot, each about as large as Ethereum allows: 10 MB of transactions and 21 blobs. One member of each committee is dead.
name: largest-blocks
validators: 14
operators: 7
committee_sizes: {4: 1, 7: 1}
slots: 8
slot_ms: 6000
deadline_ms: 4000
block_kb: 10000
blobs: 21
events:
  - {at: 0, who: {ids: [1]}, do: kill}
