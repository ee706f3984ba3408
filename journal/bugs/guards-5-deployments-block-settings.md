# Worker deployments blocked every change of a namespace's settings

- **Found by:** two independent testers (models), guards and sites; also row sites-7
- **Symptom:** With over 64 KiB of deployments, each update of the namespace got `INVALID_ARGUMENT`.
- **Cause:** The limit of the settings also counted the deployments, which have a limit of 256 KiB.
- **Fix:** It no longer counts the deployments and the task routing.
- **Test:** `WorkerDeploymentTest.largeDeploymentsDoNotBlockAChangeOfSettings`
- **Cost:** None.
