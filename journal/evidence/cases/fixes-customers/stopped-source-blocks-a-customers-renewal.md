# A target with a customer and a stopped source cannot be renewed
Kind: plain use is refused; the fixes W1213 and L1208 together
Takes: validators that all have one customer. A registered source is stopped, and its target is then consolidated into a new one
Breaks: the renewal that W1213 is to allow; the refusal gives a false reason
Seen: 2 of 2 runs; control 0 of 1

`pool request consolidate` says that the source "has another withdrawal address or customer, so run `splitkey pool izar register` first". That command says "The chain lacks nothing", `pool izar check` passes, and the refusal stays. No stake is lost by the refusal itself.

Cause: a stopped validator is one of `Chain.Others`, whose `Customer` is empty. `sourcesFate` (internal/pool/requests/forecast.go) so gives `OtherCustomer` whenever the heir has a customer, and `passSourcesOn` refuses.

Control: no validator has a customer.

Fix to try: give the stopped validators among `Others` their customers from the book.
