# Packets per step

## The question

On 30 nodes a step takes 37 packets ([where-the-time-goes.md](where-the-time-goes.md)). Which messages are they, and what does each way of sharing them gain in packets, CPU time and latency?

Nine nodes on four cores of one machine were saturated at 300 steps/s, a tenth of the real rate per node. Sharing depends on that rate and on the round trip, so they
cannot answer it. The smallest cluster that can is one site of 30 machines, with a few load generators and a small population.
