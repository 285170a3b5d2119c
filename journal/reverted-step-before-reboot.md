# A reverted clock step counted as downtime

Found by seed 614 of `RandomSeedsTest`, after f45c034.

The clocks stepped back a day, returned to 5 s behind the true time, and all machines rebooted. `TimeSupport.convertWallClock`
took a step for reverted only if the clocks were past the last entry, so the cluster time advanced by a day, which ends TTLs.
The tolerance of 1% of the step now applies on both sides, and the seed passes.

Cost: a real downtime of 99% to 100% of a recent backward step is not counted.
