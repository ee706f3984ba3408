package dev.anabranch.examples.shipment;

/** An order to move goods. Its {@code id} is also the workflow ID. */
public record Shipment(String id, String origin, String destination, long priceCents) {}
