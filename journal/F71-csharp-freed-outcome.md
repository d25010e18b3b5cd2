# F71: C# read a result from freed memory

**Found by** the independent test of the clients, from reading the binding.

**How it showed.** A game kept its `Closed` event, disposed of the client, and got an empty or garbled `Outcome`.

**Cause.** The binding's event was the C union itself. `Outcome` and `Message` looked like strings, but decoded a private pointer into the client each time that they were read.
`Joined.EarlierVerdict` did the same.

**Fix.** `Poll` reads the union into a private structure, and copies out the strings and the verdicts while it holds the handle. A union cannot hold references, so `ClientEvent` now
has its members side by side. Their names are unchanged. Only what is declared as an `IntPtr` still points into the library.

**Cost.** `ClientEvent` is larger. The closing event allocates its strings, and a join with earlier verdicts an array. Other frames still make no garbage.

**Test.** `tests/ports/Player.cs` now reads the player's and the spectator's result after `Dispose`, and `tests/ports/run` compares both with the saved one. No test keeps a `Joined`.
