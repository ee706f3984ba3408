/** Simulated SDK clients: connections, retries, requests and the record of every call. */
@NullMarked
package dev.anabranch.simulator.client;

import org.jspecify.annotations.NullMarked;
