package dev.anabranch.examples.shipment;

/** A carrier's report that a shipment has reached {@code location}. */
public record TrackingEvent(String location, boolean delivered) {}
