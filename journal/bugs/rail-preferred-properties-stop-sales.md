# Sales with many preferred properties stopped all others

**Found by** a model-run test. Each of 50 rejected sales with 32 lines and 32 preferred properties took about 2 s in the state machine, and other trains waited 20 s.

**Cause.** For each start seat, the search scanned the group once for each possible score, and recounted every property at each seat.

**Fix.** `SeatScores` adds up the properties once, 64 seats at a time, without those that the train lacks. Adjacent seats use a sliding sum, and compartments and coaches a
histogram of the scores. The chosen seats are the same, so stored logs replay as before. In the script, other sales now take at most 0.27 s on a busy machine.

**Test.** `TrainLayoutTests` bounds the reads of the largest search, and compares 3,000 choices with an exhaustive search, which the former code also matches.

**Cost.** None known.
