/**
 * The load generator. It works against any server that is compatible with Temporal's API.
 *
 * <p>Every workload runs the same workflow, {@code Script}, with different plans. Either the Java
 * SDK or a light protocol-level worker executes it.
 */
@NullMarked
package dev.anabranch.testkit.bench;

import org.jspecify.annotations.NullMarked;
