/** What the load generator, the demo and the checker share as clients of a deployment. */
@NullMarked
package dev.anabranch.tools.client;

import org.jspecify.annotations.NullMarked;
