/** An independent record of every transition that any replica has applied. */
@NullMarked
package dev.anabranch.simulator.ledger;

import org.jspecify.annotations.NullMarked;
