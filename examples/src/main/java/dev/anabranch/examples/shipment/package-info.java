/** A shipment workflow on the unmodified Temporal Java SDK. Start with {@code ShipmentWorkflow}. */
@NullMarked
package dev.anabranch.examples.shipment;

import org.jspecify.annotations.NullMarked;
