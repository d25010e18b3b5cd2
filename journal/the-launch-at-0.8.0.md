# The launch at 0.8.0

Each question was written down before its machines were taken.

## The first question, for 10 machines

Trunks, placement, the way of sending and the client have all changed since players' datagrams last crossed a real network. **Does `crossing.toml` still hold at an MTU of 1,500, and does it at twice its load?**
One machine has no tunnel, and no path that drops what is too large. The scenario's ten machines of 4 cores are the fewest that it runs on.
