# The first printed row puts a section of a retired train on sale

**Found by** a model-run check of earlier fixes. A retired unnumbered train A-B-C became the trips 100 (A-B, with its `trip_id`) and
101 (B-C). The import printed a row for each, as alternatives. With the first, 101 loaded and sold a seat. With both, nothing loads.
This is a regression: `b7106cc5` joins the trips, and loads nothing.

**Cause.** `Sections.joinTrains` refuses two numbers if the first trip has one. `Confirmation.findDoubt` accepts a match that a row
names, although it lacks a section of the retired departure.

**Open.** No fix was attempted.

**Test.** `ManualChangeTests.keepsARetiredTrainOffSaleAfterThePrintedRowOfItsFirstTrip`, expected to fail.
