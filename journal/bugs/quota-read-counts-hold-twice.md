# A read returned an expired hold's quota twice

A read subtracts the expired holds that no command has freed yet. It took them from the expiry queue, which keeps the stale entry of a
released hold, so a hold that reused the slot was visited twice. Availability then showed too many free tickets; sales were not affected.
The seat matrix uses the same walk, but setting a bit twice is harmless.

The walk now skips repeated slots. The model test missed it, because a stale entry needs more than eight open holds on one departure.
