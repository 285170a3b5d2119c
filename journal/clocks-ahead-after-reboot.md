# Clocks that are ahead after a full reboot end TTLs

**Found by** a model that compared the documented limits with the promises. Another checked the argument that no fix exists.

**How it shows.** All machines reboot with clocks that are a day ahead. A memory with a TTL of 12 h is gone.

**The argument holds.** No uptime survives, so the disks and clock readings equal those after a real downtime of a day, in which the memory must
be gone. The same is true at a restore, for a given `expires_at_ms`, and for a suspension of a majority with all its clocks. So it is for
[a downtime that equals a backward step](downtime-after-clock-correction.md), where the cluster keeps the data.

**Partial fix.** The usual cause is a hardware clock that NTP has not yet corrected. The unit was ordered after `time-sync.target`, which
is reached at once unless a wait service is enabled. `systemd-time-wait-sync.service` has no timeout, so pulling it in would keep a machine without
NTP down. The unit's `ExecStartPre` waits up to 60 s for `timedatectl` to report a synchronized clock, and only within 5 minutes of the boot.

**Tests.** `UnitFileTest` runs that script with substitutes; it has not run under systemd. Both cases of `ClockAmbiguityTest` are expected to fail.

**Cost.** A machine without time synchronization starts its node 60 s later after a boot.
