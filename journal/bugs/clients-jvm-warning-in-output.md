# A JVM warning became the first line of a manifest

**Found by:** a model-run test of the clients.

**How it showed:** With `-XX:+UseLargePages` and no huge pages, `manifest --csv` began with the warning.

**Cause:** `bin/cinnabar` sent the JVM's log to standard error only for its short commands.

**Fix:** It does so for every command but `start`.

**Test:** `LauncherTests.warningsOfTheJvmGoToStandardError`.

**Cost:** `jps` and `jstat` no longer see those commands; `jcmd` with a process id does.
