# Gauges kept the backlog of a deleted namespace

- **Found by** an independent tester (a model), sites.
- **Symptom.** A namespace that was deleted and created again reported 20 waiting tasks on an empty queue.
- **Cause.** A range deletion removed the rows without telling the gauges, which namespaces of one name share.
- **Fix.** `BacklogCounter` counts per namespace ID, and subtracts a deleted namespace. The reconciliation gauges recount without it, and its failed rebuilds log at `DEBUG`.
- **Test.** `StepMetricsTest.backlogOmitsTheTasksOfADeletedNamespace`. The reconciliation gauges have no test of this.
