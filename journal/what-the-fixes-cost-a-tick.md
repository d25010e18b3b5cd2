# What the fixes since 0.6.0 cost a tick

By `lab/logic_cost/check`, which counts instructions, a match's tick takes 90,747 where fbf41d8c takes 87,258: 4.0% more. The check now expects 90,400, and still allows 4% over that.

| After | Instructions |
|---|---|
| [F707](F707-no-process-for-a-standby.md), and the fixes before it | 88,482 |
| ee9f064b, with the fixes of the window, orders and seats | 89,870 |
| [F355](F355-tables-filled-on-first-use.md), [F653](F653-a-leap-at-the-authority.md), pairs of seats and the streams of events | 90,381 |
| [F1200](F1200-a-deferred-input-was-stepped.md), and the rest up to e07f4551 | 90,747 |

The fixes were not measured one by one.
