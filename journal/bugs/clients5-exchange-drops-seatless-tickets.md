# `exchange --without-seat` replaced three tickets by one

**Found by.** A model-run test.

**Symptom.** Without `--count`, the exchange succeeded with one ticket.

**Cause.** `LineOptions` defaulted the count of such a line to 1, also in an exchange.

**Fix.** An exchange has no such default. As over HTTP, the line states its count, or omits `--without-seat` and inherits both.

**Test.** `OmittedOptionTests.exchangeOfTicketsWithoutASeatDoesNotDefaultToOne`.

**Cost.** Such a command exits with 2 until it has `--count`.
