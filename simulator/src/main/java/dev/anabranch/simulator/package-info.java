/** The deterministic simulator: random workloads and faults on whole deployments, from one seed. */
@NullMarked
package dev.anabranch.simulator;

import org.jspecify.annotations.NullMarked;
