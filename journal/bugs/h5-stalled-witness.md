# H5: a power cut waited although two disks were intact

- **Found by** the simulator, seeds 616036, 11042593 and 22819.
- **Symptom.** A site lost power, one node stayed down, and a survivor had stalled or stopped earlier. The partition waited.
- **Cause.** The witness's last observation was too old to attest.
- **Fix.** That state is identical to one with a disk copy, so by default it waits, and the namespace fails over. With `membership.trust-restarted-disks` no disk is a
  copy, so a witness now only objects. The rules for close and lapsed observations are gone, and so is the wait for stalled disks in `PartialOutage`.
- **Tests.** `TrustedDiskTest`: `resumesAfterPowerCutDuringStallOfWitness` and `trustedDisksResumeIfOneSurvivorLostPowerEarlier`.
- **Cost.** With the setting, a copy passes whenever no reachable witness has seen a later heartbeat.
