# Under overload by many clients, some are never admitted

- **Found by** a model-run review of the project's own records.
- **Symptom.** When a thousand clients overload a replica together, some get no room for a whole request timeout.
- **Cause.** `AdmissionLimit` does not remember refusals. A client that has just been answered sends again at once and takes the freed bytes, while a refused one backs off.
- **Open.** No fix was tried. It needs reservations for refused connections on the path of every request, and overload measurements.
- **Test.** `AdmissionLimitTests.refusedClientIsAdmittedWhileOthersAreAnswered`, expected to fail.
