# F753: three commands reported wrongly

**Found by** a tester, with the scripts below. No fix costs anything.

| Script | Cause | Fix |
|---|---|---|
| `doors/rotation-hides-applied-order` | Any 4xx ended the doubt about an order, and a 401 counted as a rotation only after a success. | Only the match's own word ends it: a 200, a 409 or `no_such_player`. A 401 is final only if nothing else was heard first. |
| `doors/drain-wait-fails-behind-proxy` | A proxy's 502 for a relay that had exited was an error. | Its 502 and 503 count as a refused connection, and any other 5xx as a time-out. Success still needs the relay's own `drained`. |
| `doors/closed-output-skips-endings` | With descriptor 1 closed, the socket got that number, and the endings went to the relay. | A closed standard descriptor gets `/dev/null`, read-only for the output, so that printing fails. |

**Tests.** In `backend.commands_test.Commands`: `test_an_order_in_doubt_...`, `test_waiting_for_a_drain_takes_the_word_...` and `test_endings_keeps_its_cursor_...`. Each fails on 0.6.0.
