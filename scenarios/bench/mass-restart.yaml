# Everybody is killed in mid-epoch, and starts again late in slot 2: see bench/mass-restart.sh.
name: mass-restart
operators: 100
validators: 6656
slots: 6
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
  jitter_ms: 5
events:
  - {at: 2.08, for: 0.4, who: all, do: kill}
