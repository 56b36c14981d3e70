# A quoted column name with a comma shifted the later columns

**Found by** a model-run test of clients and input files. With the column `"platform, planned"`, `pickup_type` was read from
its neighbor, and the wrong stops were on sale.

**Cause.** The header was split at every delimiter, while the rows went through the CSV parser.

**Fix.** The header goes through the same parser. A line that does not parse counts as a title.

**Test.** `GtfsImportTests.readsTheColumnsAfterAQuotedNameWithADelimiter`.

**Cost.** None. A column name with a line break is still refused.
