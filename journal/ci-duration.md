# The duration of CI

`.ci/run` took 45 minutes on 32 cores, against a goal of 35. The fault scenarios ran four at a time beside Maven, so the unit tests had only
three JVMs, and the integration tests followed them in one. More JVMs there were no option: the scenarios fail on an overloaded machine.

| Part | Measured on a shared machine |
| --- | --- |
| Unit tests, 10 JVMs at idle priority | 84 to 99 CPU minutes; 9 to 10 minutes with the build |
| Integration tests, 3 JVMs on 4 busy cores | 34 CPU minutes; 12 minutes with the build. None failed from that load in two runs |

| Option | Verdict |
| --- | --- |
| Unit tests at idle priority beside the scenarios | Not tried. It raises the load on shared caches and hardware threads beside the most sensitive tests |
| Unit tests first, then the integration tests beside the scenarios | Not tried. The integration tests need no idle machine, so they would waste a slot |
| Unit and integration tests together, then five scenarios at a time | Chosen. The fifth scenario replaces Maven's JVMs |

The list of scenarios now starts with the long ones, and separates `overload`, `failover-at-peak` and `stranded-storm`.
No test or scenario was dropped or changed.

Parallel integration tests needed two changes. Each JVM has its own ports, because those of a stopped node look free. `NpmProjects` installs
once under a file lock, because `npm ci` deletes the modules of a running worker.

**A wrong guess:** the port index was first an environment variable. Maven passed an empty value, because it replaces a lone
`${surefire.forkNumber}` with null. It is now a system property with a leading zero.
