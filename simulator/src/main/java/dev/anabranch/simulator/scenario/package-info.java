/** A deployment of production nodes in virtual time, with a harness for scripted tests. */
@NullMarked
package dev.anabranch.simulator.scenario;

import org.jspecify.annotations.NullMarked;
