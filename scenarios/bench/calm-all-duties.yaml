# calm.yaml with every duty. Committees are as long as Ethereum's, and Tidewell has its 4% of the sync committee.
name: calm-all-duties
slots: 16
aggregation: true
committee_length: 500
sync_committee: 20
preparation: true
graffiti: splitkey
builder_share: 0.5
blobs: 6
