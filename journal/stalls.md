# Stalls of cold steps on one machine

## Problem

The main number was 350 to 660 steps/s per core, while a closed loop reached 800 to 1,100. Single stalls decided the p99, and nobody had traced them.

## Method

A throwaway build logged the end and latency of each step, each loop cycle above 4 ms with its longest task, each slow sync and read, and each safepoint of the nodes and the generator.
A script read `schedstat` of every thread of the active site every 10 ms. It then compared what ran during the slowest 1% of the steps with what ran at all times.
It could also change the threads' scheduling every 2.5 s, so that variants share one deployment and its noise.

All runs are `bench --cores 6` with `cold`, 8,000 or 12,000 workflows and small caches, on an otherwise idle 32-vCPU AMD EPYC guest with Linux 7.3. A node has two cores.
