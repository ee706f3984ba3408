# The upgrade revives the ramp of a deployment that a queue has left

- **Found by** an independent tester (a model), in the review of the fix of i-4.
- **Symptom.** After the upgrade, any worker's first poll routed a queue's new workflows to the stopped build of its former deployment.
- **Cause.** In 0.2.0 another deployment's current version ended that ramp. As in Temporal, it no longer does.
- **Handling.** The changelog has the upgrade step. No code changed, and no test shows it.
