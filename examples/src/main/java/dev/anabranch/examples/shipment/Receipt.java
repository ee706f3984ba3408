package dev.anabranch.examples.shipment;

import java.util.List;

/** The result of a delivered shipment. {@code route} lists the reported locations. */
public record Receipt(
    String customsReference, String bookingReference, long chargedCents, List<String> route) {}
