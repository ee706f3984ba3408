# A setting was acknowledged and dropped during an upgrade from 0.3.0

- **Found by** an independent tester (a model), operator's tools.
- **Symptom.** `namespace update --unknown-workflow-timeout` succeeded at an upgraded site, and the setting stayed unset.
- **Cause.** The global leader ran 0.3.0, which ignores the field. The three other settings of version 4 were refused in that state, and this one was missing from the list.
- **Fix.** It is refused until the deployment has version 4.
- **Open.** A site of 0.3.0 that gets such a setting directly from a newer command still ignores it.
- **Test.** `UnsupportedSettingTest`.
- **Cost.** None.
