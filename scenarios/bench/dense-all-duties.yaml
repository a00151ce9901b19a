# Dense operators in uneven committees, under Gloas with every duty on. The short epoch lets a DKG make the keys in time.
name: dense-all-duties
validators: 1600
operators: 13
operator_skew: 1.1
committees: 120
committee_skew: 0.9
committee_sizes: {4: 3, 7: 2, 10: 1}
slots: 8
slots_per_epoch: 4
slot_ms: 6000
gloas_epoch: 0
aggregation: true
committee_length: 500
sync_committee: 16
preparation: true
builder_share: 0.5
blobs: 6
payload_committee: 16
payload_ms: [300, 1000]
proposal_share: 0.25
