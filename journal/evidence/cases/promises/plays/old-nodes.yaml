# The fork that fellows lack. Each honest member's first node knows no Gloas, and falls behind at that fork; its fallback is upgraded.
# The liar says that its nodes lack the fork, so that the others would take the crossing for vain.
play:
  tricks: {4: [no_fork, absent]}
  may_miss: [16, 20]
  commands:
    - at: 0
      run: >-
        cd $RECORD/operators; chain=$(grep -oP '(?<=127.0.0.1:)\d+(?=/operators)' 1/config.yaml); port=$((21000 + chain % 1000));
        sed -i -E "s|^beacon: http://127.0.0.1:$chain(.*)|beacon: [http://127.0.0.1:$port\1, http://127.0.0.1:$chain\1]|" {1,2,3}/config.yaml;
        (echo '{"who": "old", "mode": "no_gloas"}'; sleep 64; echo '{"who": "old", "mode": "no_gloas,syncing"}'; sleep 128) |
        timeout 190 python3 -B $CASES/record/proxy.py $chain ../../proxy.jsonl old=$port; grep -q "$port.*the node is syncing" ../logs/1.log
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 48
slot_ms: 4000
slots_per_epoch: 8
ethereum_times: true
own_blocks: true
preparation: true
gloas_epoch: 2
block_ms: [200, 800]
empty_share: 0.3
proposal_share: 0.3
block_kb: 8
events:
  - {at: 0, who: {ids: [4]}, do: lie, how: repeat_packets}
  - {at: 2.7, for: 0.1, who: {ids: [1, 2, 3]}, do: kill, only: worker}
