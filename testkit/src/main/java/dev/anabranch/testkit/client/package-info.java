/** What the load generator, the demo and the checker share as clients of a deployment. */
@NullMarked
package dev.anabranch.testkit.client;

import org.jspecify.annotations.NullMarked;
