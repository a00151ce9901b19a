# Under Izar, a folder without the certificates consolidates into a spent key, and says that it can sign
Kind: loss: stake under a key that can never sign; wrong answer
Takes: a second or restored pool folder from before the ceremonies. The guide says that every folder needs the certificates, but neither command says that they are missing
Breaks: the fixes of L800 and W804; P114
Seen: 2 of 2 runs; control 0 of 1

One of two leanXMSS keys has run out. In the copy, `pool status` exits 0 with "2 of 2 validators can sign", and advises on the deposit queue. `pool request consolidate` writes the transaction from the sound validator into the spent one, and exits 0. Then 64 ETH are active under the spent key, and nothing attests.

Control: the folder that made the keys refuses.

Cause: `Pool.staking` in internal/pool/coordinator/requests.go fills `XMSSEnd`, `XMSSLost` and `XMSSUnseen` only from a certificate in the folder. Without one they stay zero, which `Evidence.Standing` reads as `Signs`. `readStakes` then gets the keys' names from the members, so the request can be written. The members' answers hold the certificates.

Fix to try: under Izar, take the certificate that the members show, or call a validator with none `Unseen`.
