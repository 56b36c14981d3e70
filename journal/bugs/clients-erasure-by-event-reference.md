# An erasure by an event's reference answered 200 and left the details

**Found by** a model-run test on real processes.

**Symptom.** 91 days after the outbound train's retirement, the reference of `BOOKING_RETIRED` erased nothing, and got 200.

**Cause.** That event has one departure, but its reference looked like a complete one, from which the erasure concluded that the booking had ended.

**Fix.** The reference of every event of one departure declares all coaches, which marks it as incomplete. The decoder does that, so it applies to stored events too. The erasure gets 404.

**Rejected.** The whole reference in the event, which clients of 0.3.0 could not decode. Doubting every reference with one retired departure, which turns the usual late erasure into 404.

**Test.** `EventReferenceTests`.

**Cost.** None. A reference that a consumer stored from 0.3.0, or decodes with its Java client, keeps the defect.
