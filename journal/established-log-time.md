# Established log time

## Problem

After an outage, one slow clock in a bare majority gives the same readings as fast clocks after a shorter outage. The leader waited for one of
several timeouts and then guessed, so expired holds sold. Earlier fixes had each lengthened a wait.

## Options

| Option | Result |
|---|---|
| Longer timeouts | The guess only comes later. Not built. |
| Refuse unless a majority agrees | One wrong clock would stop sales at any failover of a bare majority. Not built. |
| Also trust a leader that has followed a leader | Unsound: a refusing leader sends entries too, and a message can have waited through a pause. It also fails when the survivor is the follower. Not built. |
| **An upper bound on the true time** | Chosen. |

Steps already went to a lower bound, the time that a majority has reached. The check now needs an upper bound within 10 s of log time:

- **A majority's highest reading.** The readings must agree within 10 s, or not be ahead of log time. Without that condition a restart of
  a few seconds proceeded beside any slow clock and omitted those seconds, which 2 of 2,000 seeds of `RandomClockTests` showed.
- **A process's own bound** (`LogTimeBound`). A follower asks its leader once a second, and counts from the moment at which it asked. A forward jump
  of its wall clock may be a suspension, and voids the bound. A new leader asks all peers for their bounds.

Each reading is stored as an offset from the monotonic clock plus all such jumps, so it grows with pauses, suspensions and age. The restart of the check after a pause and the
rate limit are gone. Without this, a stopped replica's reading would have ended a long refusal once log time had passed it.

Two waits remain, and neither decides whether to serve. With a bound in hand, the leader waits for connected replicas whose clocks could complete a step.
Dropping that would turn exact results beside a clock that is 9 s slow, or that stopped in a suspension, into errors.

## The rate

A daemon slews the monotonic clock too. With two clocks, a fast leader looks like a slow follower.

| Rule in a bare majority | Fails when |
|---|---|
| Silent replicas agree with the leader (before) | The leader is slewed: 10% of the elapsed time |
| The median, or the slower of two | A follower of two is slewed back, or two of three either way: 5.8 s in 60 s |
| **The same among the clocks within 1 s of log time,** limited to the rates that a majority bounds | Those followers start right and are slewed away |

A daemon slews a clock because it is wrong, so the last rule covers every ordinary correction: log time stays within -1.3 and +1.1 s while 6 s are
corrected at 10%. A false time source remains undecidable.

## Clients

A client fails on an unknown ordinal. So a `REFUSED` frame carries `NO_LEADER`, which clients retry, and the status carries `STALLED` with a trailing flag.

## Costs

- A bare majority refuses after an outage beside a **fast** clock too, until it is corrected or another replica starts.
- Within the tolerance, log time can omit up to 10 s of an outage.
- Each jump of the leader's clock delays requests by a round trip. Five jumps within one check transfer the leadership.
- Two small messages a second for each follower. Append requests and responses are unchanged.
- Failover has no new round. Beside a wrong clock the new leader's wait fell from 200 ms to 0 after a kill, and from 5 s to 200 ms after a
  pause, in simulated time.
