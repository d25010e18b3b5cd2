# F77: a proxy's 502 led to an order being given twice

**Found by** the independent test of the operator's tools, by reading the commands.

**How it showed.** A proxy passed `match replace` on and then answered 502 itself. The command exited 1 with no `--order-id`, so the operator's second try was applied too.

**Cause.** A reply that is not the API's JSON counted as final, both for repeating and for saying that the outcome is unknown.

**Fix.** Such a reply with a status from 500 up counts as silence, in one function that both use. The order is repeated under its id, which is printed if that never succeeds. Nothing else was tried.

**Cost.** An order sent to a server that is no relay may take 30 s to fail.

**Tests.** `Outages.AnOrderIsRepeatedUnderItsIdAfterAProxysError`, and `test_an_order_whose_reply_a_proxy_loses_is_repeated_or_can_be`.
