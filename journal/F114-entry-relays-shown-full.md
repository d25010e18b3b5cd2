# F114: the console called every entry relay full

**Found by** the independent test of clients and connectors, in Chromium.

**Cause.** An entry relay holds no seats, so its `room` is 0, and the status did not say which peers are entry relays.

**Fix.** Each peer has `entry`. The console does not call those full, and shows no room for a site that has nothing else.

**Test.** "an entry relay, which has no room for matches, is not called full", in `tests/web/console.test.js`.
