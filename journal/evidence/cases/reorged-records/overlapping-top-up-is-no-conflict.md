# A top-up that another file has fails with `failed`, and not with `conflict`

Kind: other broken promise, in plain use. No deposit is written twice.

**Promises.** Q58 and P105. docs/automation.md: "A withdrawal or a top-up that another file has already fails with `conflict`."

**How it shows.** `pool top-up A B --amount 2 --json`, and then `pool top-up B C --amount 2 --json`. The second is rightly refused, but with the code `failed`. A script cannot tell "this is written already" from a fault.

**Cause** (read). The error in `internal/pool/deposits/topup.go` ("has this amount for validator … already") wraps nothing that `poolcli.withCode` knows. A withdrawal's wraps `requests.ErrWrittenBefore`.

**Repeats.** 2 of 2. The control, with no overlap, passes. It runs on the unchanged `devnet chain`.
