# A preload of over 70 s left a smaller state

- **Found by** `bench rejoin --state 20GB`, which preloaded 9.2 of 15.1 million bookings in one run and all of them in a faster one. Both reported `valid`.
- **Cause.** Every command of the preload's burst is intended for its start, and its timed id was derived from that time. After `--id-lifetime`, all were rejected as expired.
  That also explains the states of 11.4 to 14.5 GB in [the runs at 15 GB](../large-state.md), which were blamed on the timetable.
- **Fix.** The id takes the present time. A run above the standard size is invalid if its state is under 90% of the requested one.
- **Test.** None: it needs a preload that outlasts the ids. The runs at 15 GB show it.
