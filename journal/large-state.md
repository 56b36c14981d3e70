# A large state on finite disks

## Question for separate machines

On one 32-core machine, five replicas with tickets saturate the disk that they share ([the runs](shared-disk.md)), so it cannot show
whether collection keeps up with the peak on a replica's own disk. Do five replicas with 15 GB each, on disks of 25.6 GB, keep selling
200,000 commands/s through an outage of 120 s and rejoins with an intact and an empty disk? That run stopped the sales of 0.2.0.

The first run answered no for the refusals, with a state that was too small. Does the larger headroom remove them, at the full 15 GB?

It did not, because collections left pauses. Does planning the next one early remove them?
