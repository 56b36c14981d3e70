# Malformed dates and times were accepted

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** A JavaScript timestamp in `date` sold the previous day, and the time `"0830"` was stored as a moment in
1970.

**Cause:** Jackson's deserializers for dates, instants, strings and byte arrays accept many forms, whatever
`ALLOW_COERCION_OF_SCALARS` says.

**Fix:** `StrictStringDeserializer` reads those four types only from a string, with the JDK's parsers. Base64 needs its
padding as before, and may still contain line breaks, because common encoders add them.

**Test:** `StrictInputTests`.

**Cost:** Bodies that violated OpenAPI get 400, including a train number sent as a JSON number.
