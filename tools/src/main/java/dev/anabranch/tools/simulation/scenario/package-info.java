/** A deployment of production nodes in virtual time, with a harness for scripted tests. */
@NullMarked
package dev.anabranch.tools.simulation.scenario;

import org.jspecify.annotations.NullMarked;
