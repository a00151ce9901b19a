# Registering for Izar before Heze

**Problem.** EIP-8483's contract queues requests from its deployment on, in order and for no fee, and blocks take 1,024 each from Heze on. The EIP reckons with 12 days of waiting under spam. EIP-8588 closes the contract about 1,000 epochs before Izar: later requests revert, and queued ones are lost. Heze is expected about 27 January, and Izar as soon as a week later. `register` refused before Heze, which could have left under three days, behind everybody else. `--first-only` wrote transactions 500 epochs before Izar. And `check` passed while no member had a backup of its key.

Read again on 10 January 2027, in copies that end on 2 January: EIP-8483 and EIP-8588 (drafts; the timestamp is TBD), the summary of ACDC 194, and consensus-specs at 96c24f0.

## Reading the queue

The whole network's requests may wait there: a million, of five slots each. No beacon node shows them.

| Way | Cost for a million, calculated | |
|---|---|---|
| `eth_getStorageAt` | over a million requests | no |
| The contract's logs | they have no topics, so about 900 MB since the deployment, and no place in the queue | no |
| A file of what we wrote | cannot say what was sent, and the plan is stored nowhere by design | no |
| `eth_call`, with 32 bytes of our code in the contract's place | 245 calls and 64 MB for the senders, and about 50 more for 40,000 requests of ours | chosen |

It needs a node that takes state overrides. Only geth was run.

The queued requests of the pool's addresses are applied to the state's registrations, by the specification's rules, with a slot that is never final. So the plan, the forecast, and the guards of `stop`, `exit` and `top-up` see them with no rules of their own, and a second `register` writes nothing. The same 15 mistakes that are tested on the state are tested in the queue, against the simulated chain's own copy of the rules.

Under Gloas the next block applies what a block has dequeued. So the front of the parent block's queue is read too, and the queue before the state.

Not seen until a block takes it: another address's request into our target. `check` fails meanwhile only if ours are queued. Before Heze, the guards ask only in a folder that has a leanXMSS key.

## Who knows that it has closed

| Judge | If the date moves |
|---|---|
| The calendar: Izar less 1,000 epochs | later: a pool that could still register is refused, and exited. Earlier: it writes what reverts |
| The contract's inhibitor | right either way |

The contract decides, and the calendar only warns. If a public network's contract is still open in the last 1,000 epochs, `--first-only` goes on working. A contract that was not read counts as closed there. The first request of each kind is also tried by `eth_estimateGas`, since a key's registration reverts until the verifier is deployed, and would after a change of the scheme. No check can see a wallet that waits for days.

`register` also refuses if the queue cannot be served two epochs before Izar, and warns if not before the expected close.

With the EIP's bytecode in geth 1.17.12: five requests were written, queued at places 1 to 5, and not written again. The contract's storage equalled the twin's word for word, and Heze's first block handed on exactly those bytes. After EIP-8588's call, nothing was written. That geth has an earlier draft's address and no EIP-8588, so the test sets the one and makes the call itself. The crossing of the stake is shown on the twin.

## Backups

A member's status knew only whether its vault had changed since its last backup. A busy operator would then never count as backed up, so the note of a backup now lists its leanXMSS keys. `check` wants three of four: that many can sign and repair the fourth, and one dead member does not block it. It is the member's own word, and says nothing of where the file lies.

Cost: members on v0.3.1 cannot say, so `check` fails until three have upgraded. Outside scripts that wait for `check` to pass now need a backup first. That is `register()` in the libraries of the cases `izar` and `leaves`, which check-passes-a-key-with-no-table, exit-all-passes-over-the-targets, registered-target-cannot-be-renewed, stopped-target-crosses-unseen, top-up-pushes-a-source-out-unseen and the crossings of both libraries call; and plan-targets-a-refused-import. The cure is a `splitkey backup` of each operator after `make_keys`.

## Contracts as withdrawal addresses

`plan` names them, since their owners may need weeks. An account with an EIP-7702 delegation has a key, and is not named. `--export-calls` goes through the same writer as `register`, so that its checks hold and `stop` knows of the file. Its gain cannot be measured.
