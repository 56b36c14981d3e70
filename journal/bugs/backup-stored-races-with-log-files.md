# A stored backup took a running replica's new or extended log file for damage

- **Found by** a model-run reading of the code; the extension by a model-run check of the first fix.
- **Symptom.** `backup --stored` beside a running replica warned that a log file is missing or truncated. A file that counted as truncated was left out with all later ones.
  With the first read of the last log file delayed by 8 s under load, the backup ended at position 18 of 49.
- **Cause.** The backup lists the files, reads their lengths, and then their headers. The replica may meanwhile begin the last listed spare file, so that the log seems to end
  without one, or extend a file, so that its header names a greater length.
- **Fix.** `PinnedLog` pins the new files and opens a damaged log again, up to five times. It keeps the earlier pins, because the replica may have deleted those files.
  The conversion of a directory of release 0.1 uses it too.
- **Rejected.** Retrying only if the listing has a new file: an extension creates none.
- **Tests.** `PinnedLogTests`. On real processes, the delayed backup has no warning and ends at position 49.
- **Cost.** A backup reads the headers and the end of a damaged log five times.
