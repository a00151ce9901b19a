# Real packets. Six of eight are behind NAT. Their two forwarders ask, at once or a second apart, whether they can stop, which only one of them may.
# A guest gives false answers to their claims.
play:
  tricks: {8: [claims, absences]}
  commands:
    - &ask
      at: 12.2
      note: true
      run: >-
        ask() { nsenter --net -t $(cat $RECORD/operators/$1/pid) splitkey status --dir $RECORD/operators/$1 "${@:2}"; };
        ask 1 --can-stop --for 5s & one=$!; sleep $((SLOT % 2)); ask 2 --can-stop --for 5s; two=$?; wait $one; one=$?;
        ask 1 --cancel-stop; ask 2 --cancel-stop; echo "$((2 - one - two)) yes"; [ $((one + two)) -ge 1 ]
    - {<<: *ask, at: 20.2}
    - {<<: *ask, at: 21.2}
    - {<<: *ask, at: 13.2}
    - {at: 46, run: grep -q "1 yes" $RECORD/../commands.jsonl}
validators: 32
operators: 8
committee_sizes: {7: 1}
slots: 48
slot_ms: 6000
slots_per_epoch: 8
ethereum_times: true
gloas_epoch: 1
block_ms: [300, 1000]
proposal_share: 0
network: {rtt_ms: [[4, 30], [30, 4]]}
events:
  - {at: 0, who: {ids: [3, 4, 5, 6, 7, 8]}, do: nat}
  - {at: 0, who: {ids: [8]}, do: lie, how: repeat_packets}
  - {at: 25.7, for: 0.2, who: {ids: [4]}, do: kill}
  - {at: 33.7, for: 0.2, who: {ids: [5]}, do: kill}
