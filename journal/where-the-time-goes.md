# Where the time goes

## The question

On five separate machines at 200,000 commands/s, how far is a rejoin after an outage of 120 s from the hardware's limit, at 2 GB and at the largest state that
the disks hold? Which phase, resource and wait account for the difference? One machine cannot answer this: its replicas share one disk and have no links between them.
