# A block-level clone on another machine voted as an intact replica

**Found by.** A model that read the manual's known limits.

**Symptom.** Behind a partition, the clone of a running replica and one peer were a second majority.

**Cause.** A copy is recognized by inodes and birth times, which an image of the volume keeps.

**Fix.** `EnvironmentMarker` records a checksum of `/etc/machine-id` after each write of the metadata. On another machine the directory is a copy, which
votes only once it has caught up or every replica answers. It is a file of its own, which release 0.3 ignores. A clone of the whole machine with its
id, a container without one, and two duplicates at once [remain undecidable](environment-cloned-replica-votes-twice.md#what-no-protocol-can-close).

**Other options.** The boot id would make every reboot a copy. Host names and network addresses change with each container, and the firmware's UUID
needs root.

**Test.** `DataDirectoryTests.blockImageOnAnotherMachineIsACopyUntilTheNextMetadataIsDurable`. It was not run on two machines.

**Cost.** If the volumes of a majority move to other machines at once, sales resume only when every replica answers, or after `force-vote`.
