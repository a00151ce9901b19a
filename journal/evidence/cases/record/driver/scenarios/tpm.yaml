# P37, for lab.py: with an emulated TPM and no finality, a whole committee loses power over the starts of epochs.
name: tpm
operators: 4
committee_sizes: {4: 1}
validators: 8
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
slots: 24
tpm_share: 1
events:
  - {at: 0, do: no_finality}
  - {at: 11.5, for: 1, who: all, do: kill, disk: power_loss}
  - {at: 19.5, for: 1, who: all, do: kill, disk: power_loss}
