/**
 * Virtual time, processes, disks and network. Production code runs on them in one thread, and one
 * seed determines every result.
 */
@NullMarked
package dev.anabranch.simulator.environment;

import org.jspecify.annotations.NullMarked;
