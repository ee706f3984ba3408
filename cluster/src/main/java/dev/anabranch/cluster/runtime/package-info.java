/** The clocks, randomness and threads of a node, as interfaces and on the operating system. */
@NullMarked
package dev.anabranch.cluster.runtime;

import org.jspecify.annotations.NullMarked;
