/**
 * The link emulator: a TCP relay between the nodes of a local cluster that adds delay, loss and
 * faults without privileges, and the load balancer behind each site's client address.
 */
@NullMarked
package dev.anabranch.testkit.link;

import org.jspecify.annotations.NullMarked;
