"""Three of four members' nodes get their gossip 6 s late. Blocks have 1,000 KiB and no blobs, and the network has no limit.
The fourth member must hand them on, so that the votes have the right head. --control: blocks of 900 KiB."""
import os, re, subprocess, sys, tempfile

SCENARIO = f"""{{name: handed, validators: 32, operators: 4, committee_sizes: {{4: 1}}, slots: 8, slot_ms: 12000, slots_per_epoch: 8,
ethereum_times: true, own_blocks: true, proposal_share: 0.05, block_kb: {900 if "--control" in sys.argv else 1000}, block_ms: [1500, 2500],
events: [{{at: 0, who: {{ids: [1, 2, 3]}}, do: late_gossip, lag_ms: 6000}}]}}"""

with tempfile.TemporaryDirectory(prefix="tt-") as root:
    open(root + "/scenario.yaml", "w").write(SCENARIO)
    devnet = os.path.abspath(os.environ.get("SPLITKEY_BIN", "bin")) + "/devnet"
    run = subprocess.run([devnet, "run", "scenario.yaml", "--out", "run", "--keys", "dealer", "--no-partials"], cwd=root, capture_output=True, text=True)
heads = re.search(r"Heads +(\d+) of (\d+).*", run.stdout)
print(heads[0] if heads else run.stdout + run.stderr)
sys.exit(2 if not heads else int(int(heads[1]) < int(heads[2]) / 2))
