# L1511: v0.3.0 forgets which sales await their fee recipients

**Status.** Open. Found by an outside tester. Case: old-program-forgets-an-awaited-recipient.

**How it shows.** v0.3.0 changes any customer in an upgraded folder. A buyer whose recipient was late is then charged the seller's fees, as before [L1466](L1466.md).

**Cause.** It writes `customers.cbor` anew, without the field that it does not know.

**Fix.** Not tried. A higher version of that file would have v0.3.0 refuse it, and so all of the pool's customers.

**Test.** `TestASaleOutlastsAChangeOfCustomersByTheEarlierRelease`, which is marked.
