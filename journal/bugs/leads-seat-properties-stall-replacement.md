# Retiming trains with seat properties stopped all sales

**Found by** a model-run test. An edition moved 1,024 sold-out trains by a minute, and other departures sold nothing for 25 s.

**Cause.** A replacement checked every seat of every booking by searching each property's list of labels. Decoding a definition searched likewise.

**Fix.** A coach keeps each property as a bit set behind its list (`SeatSubset`), and looks labels up in a map. A replacement maps an unchanged coach at once, and decides each seat of a changed one once.

**Test.** `ReplacementCostTests` bounds what properties add to the allocations of a replacement: 3.4 and 4.0 MB before, against a limit of 0.64.

**What remains.** The import's commands still run one after the other, since each declares the fence.
