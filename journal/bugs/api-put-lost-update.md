# A stale edit put a removed coach back on sale

**Cause:** `PUT` ignored `If-Match` and `If-None-Match`, and a departure had no tag.

**Fix:** `Command.Conditional` wraps an operator's command, and the state machine evaluates its precondition. Routes that change the
state refuse the fields unless they declare that they evaluate them, so a new route cannot ignore them.

The tag is computed from the content. A stored version would need a migration, and would change the layout of every departure. The
definition hash alone would miss a lost delay or block. The tag includes that hash, so two definitions share one with a probability of 2⁻³².

`sales_open`, which `GET` returns, is a condition in a `PUT`. Ignoring it would confirm a close that did not happen, and applying it would
let a stale copy reopen sales.

**Test:** `ConditionalRequestTests`; `ModelAgreementTests` checks that equal departures, and only those, have equal tags.
