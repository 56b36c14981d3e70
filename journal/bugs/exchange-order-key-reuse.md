# A key that was reused with another order of `line_numbers` got the first receipt

**Found by:** a model-run audit of earlier reports, on real processes.

**How it showed:** An exchange of `[0, 1]` was followed by one of `[1, 0]` under its key. That asks for other stops, but got 200 instead of 422.

**Cause:** The fingerprint had only the mask of the numbers.

**Tried and undone:** The fingerprint included an order that is not ascending. A model-run check then showed that the unchanged retry of such an
exchange was refused as not applied after an upgrade. That is worse: it hits a caller that follows the manual, while this bug needs a reused key and
returns a true receipt. Falling back to the former fingerprint restores the bug, since it is that of the ascending order. Changing that one too would refuse
an earlier client's retry of an ordinary exchange.

**Fixed** [later](retry-exchange-line-order.md).
