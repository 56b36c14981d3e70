# Retiring departures with connecting bookings raised the memory

- **Found by** a model-run test of the engine.
- **Symptom.** At the limit, retiring departures whose bookings had two departures each raised the utilization from 0.97 to 1.13. Cancellations were then refused too.
- **Cause.** Each share of 64 bytes became a forward of 64 bytes and a used id of 8.
- **Fix.** From state version 4, a retirement's forward omits the departure's own key and has coach indexes for masks (`ForwardCodec`). For two departures it takes 32
  bytes, and for three to five it is one slot smaller than the share. From version 5 that holds for six to eight too, whose further coach indexes take one more word. Replies are unchanged.
- **Rejected.** Discarding a forward once the other departures are retired: a departure cannot see them, as they are in other partitions. Storing it once for each set of
  departures: with the coach masks, the sets of real bookings are nearly all different.
- **Still open.** A booking with several departures and several coaches on one keeps the unpacked forward, and can take 8 bytes more after a retirement than before, or 40 with seven departures.
  Two keys and two masks do not fit into one slot, and a shortened mask would change the reference in a reply.
  A state that consists mostly of such bookings is not relieved for 90 days. A `Cancel` that drops a departure also writes forwards; the 3% above the limit bound that.
- **Tried for the open part.** A forward that keeps whole masks, but omits the own key and has its key count in the version's top bits. Required kB for 1,024 bookings of two coaches on
  each departure:

  | Departures | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
  |---|---|---|---|---|---|---|---|
  | Before the retirement | 253 | 517 | 675 | 1,064 | 1,268 | 1,472 | 2,134 |
  | After it | 295 | 543 | 710 | 1,189 | 1,418 | 1,934 | 2,204 |
  | After it, with that forward | 295 | 421 | 710 | 876 | 1,418 | 1,647 | 2,204 |

  Not adopted: it frees memory only for three and five departures. The forward is two words shorter than the share, and a slot has seven. For two departures, one slot leaves 62 bits for
  the discard time of 42, the version and both masks. A fix needs the time stored once for each retirement, and further encodings for more departures.
- **Tests.** `BookingHistoryTests.retiringConnectingBookingsFreesMemoryAndKeepsTheirForwards`; `retiringBookingsOfSeveralCoachesFreesMemory` is expected to fail.
- **Cost.** State versions 4 and 5. Speed not measured.
