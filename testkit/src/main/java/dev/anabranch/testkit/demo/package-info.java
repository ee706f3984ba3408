/** The demo: the shipment example on three local sites, through the loss of the active one. */
@NullMarked
package dev.anabranch.testkit.demo;

import org.jspecify.annotations.NullMarked;
