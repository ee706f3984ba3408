# The upgrade revived the ramp of a deployment that a queue had left

- **Found by** an independent tester (a model), in the review of the fix of i-4.
- **Symptom.** After the upgrade, any worker's first poll routed a queue's new workflows to the stopped build of its former deployment.
- **Cause.** In 0.2.0 another deployment's current version ended that ramp. As in Temporal, it no longer does, and the routing is derived anew at each command.
- **Fix.** A ramp that 0.2.0 changed last keeps the rule of 0.2.0. This release stores the time of each of its own ramp changes to tell them apart.
- **Test.** `TaskRoutingBuilderTest.laterCurrentVersionEndsOnlyARampOfAnEarlierRelease`.
- **Cost.** None.
