/** Simulated SDK clients: connections, retries, requests and the record of every call. */
@NullMarked
package dev.anabranch.testkit.simulation.client;

import org.jspecify.annotations.NullMarked;
