# A retailer could read and replace another seller's forward

Retailer A buys on train 1 and exchanges to train 2. Retailer B, who knows the booking's id, got `BOOKING_MOVED` or `STALE_REFERENCE` with
the current reference. B could also buy train 3 under that id and exchange to train 1, after which A's old reference gave `BOOKING_NOT_FOUND`.

A command's forward now stores the seller's name number, in spare bits, so its size is the same. Entries before version 7 have no seller, and
write the same bytes. A retailer follows only its own forwards, and its booking cannot gain a departure that has another seller's forward with its id.

A retirement's forward has no spare bits, and must stay smaller than the share, so no retailer follows it. Every issued reference lists the
other departures anyway. That an id is in use remains visible, as `BOOKING_ENDED`. Tests: `RetailerApiTests`, `ModelAgreementTests`.
