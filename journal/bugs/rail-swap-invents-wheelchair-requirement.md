# A swap turned ordinary passengers into wheelchair users

**Found by.** A model-run test.

**Symptom.** A family stayed on a seat that became a wheelchair space. Every later exchange or move then required spaces for it.

**Cause.** A line does not store what it required, so the clients infer that from its seats. `Coach.isSeatKept` let a booked seat gain a restricted property.

**Fix.** Such a seat counts as lost. A swap reseats the line and an import reports the booking. From version 8 a load is rejected with `BOOKED_SEAT_AFFECTED`.

**Options.** Storing the requirement in the line would keep an ordinary passenger on the only space of a train, and the stored lines of 0.3.0 would still need the inference.

**Test.** `WheelchairSpaceTests.ordinaryPassengerDoesNotStayOnASeatThatBecomesASpace`, and the naive model.

**Cost.** A wheelchair space cannot be marked while its seat is booked. A line whose seat gained the property under 0.3.0 cannot be told from one that required it.
