"""A stand-in for an owner's own validator client."""
from lib import *

SIGNER = """package main

import (
	"fmt"

	blst "github.com/supranational/blst/bindings/go"
)

func main() {
	var secret, root []byte
	fmt.Scanf("%x %x", &secret, &root)
	tag := []byte("BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_")
	fmt.Printf("0x%x", new(blst.P2Affine).Sign(new(blst.SecretKey).Deserialize(secret), root, tag).Compress())
}
"""


def merkle(*chunks):
    chunks = [(bytes.fromhex(c[2:]) if c.startswith("0x") else int(c).to_bytes(8, "little")) if isinstance(c, str) else c for c in chunks]
    chunks = [c.ljust(32, b"\0") for c in chunks]
    while len(chunks) > 1:
        chunks = [hashlib.sha256(a + b).digest() for a, b in zip(chunks[::2], chunks[1::2])]
    return chunks[0]


class Client:
    """The owner's own validator client: it votes once in an epoch, as its node says. It signs with the project's blst, so it needs Go."""

    def __init__(self, world, key):
        self.w, self.key, self.on, self.votes = world, key, False, []
        if not os.path.exists(world.path("signer")):
            open(world.path("signer.go"), "w").write(SIGNER)
            subprocess.run(["go", "build", "-o", world.path("signer"), world.path("signer.go")], check=True)
        self.genesis = world.api("/eth/v1/beacon/genesis")["data"]
        threading.Thread(target=self.run, daemon=True).start()

    def slot(self): return (time.time() - int(self.genesis["genesis_time"])) / self.w.slot

    def await_slot(self, slot): time.sleep(max(0, slot + 0.2 - self.slot()) * self.w.slot)

    def duty(self, epoch):
        index = self.w.api("/eth/v1/beacon/states/head/validators/" + self.key)["data"]["index"]
        return self.w.api(f"/eth/v1/validator/duties/attester/{epoch}", [index])["data"][0]

    def data(self, slot): return self.w.api(f"/eth/v1/validator/attestation_data?slot={slot}&committee_index=0")["data"]

    def run(self):
        while True:
            slot = int(self.slot()) + 1
            self.await_slot(slot)
            try:
                if self.on and int((duty := self.duty(slot // self.w.slots))["slot"]) == slot:
                    self.vote(duty, self.data(slot))
            except (OSError, IndexError, TypeError):
                pass  # it is not active yet

    def vote(self, duty, d):
        version = self.w.api("/eth/v1/beacon/states/head/fork")["data"]["current_version"]
        domain = bytes([1, 0, 0, 0]) + merkle(version, self.genesis["genesis_validators_root"])[:28]
        root = merkle(d["slot"], d["index"], d["beacon_block_root"], *(merkle(d[k]["epoch"], d[k]["root"]) for k in ("source", "target")), *"000")
        signature = subprocess.check_output(self.w.path("signer"), text=True, input=f"{self.w.secrets[self.key]:064x} {merkle(root, domain).hex()}\n")
        self.w.api("/eth/v2/beacon/pool/attestations", [dict(committee_index=duty["committee_index"], attester_index=duty["validator_index"],
                                                             data=d, signature=signature)], **{"Eth-Consensus-Version": "fulu"})
        self.votes.append(dict(source_epoch=d["source"]["epoch"], target_epoch=d["target"]["epoch"]))

    def export(self, name, *others):
        with open(self.w.path(name), "w") as f:
            json.dump(dict(metadata=dict(interchange_format_version="5", genesis_validators_root=self.genesis["genesis_validators_root"]),
                           data=[dict(pubkey=c.key, signed_blocks=[], signed_attestations=c.votes) for c in (self, *others)]), f)
        return name
