/** An independent record of every transition that any replica has applied. */
@NullMarked
package dev.anabranch.tools.simulation.ledger;

import org.jspecify.annotations.NullMarked;
