# Joined sections took the coaches of the first

**Found by** a model's reading of the code, and then shown by a test. An edition split a train into two trips with different
compositions, and the departure kept selling the first trip's seats on both.

**Cause.** Consecutive trips were joined into the loaded departure whatever their coaches.

**Fix.** They are joined only if their coaches are equal. Otherwise the departure loses a section, which is a conflict or
needs a decision if it is protected.

**Test.** `ConfirmationTests.joinsNoSectionsWithDifferentCoaches`.

**Cost.** None.
