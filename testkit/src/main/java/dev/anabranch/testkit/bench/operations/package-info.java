/** Times single client operations through the Java SDK, on any server with Temporal's API. */
@NullMarked
package dev.anabranch.testkit.bench.operations;

import org.jspecify.annotations.NullMarked;
