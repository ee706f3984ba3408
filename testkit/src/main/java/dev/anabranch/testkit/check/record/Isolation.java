package dev.anabranch.testkit.check.record;

/** An interval during which the scenario kept {@code site} from reaching any other site. */
public record Isolation(String site, long startMillis, long endMillis) {}
