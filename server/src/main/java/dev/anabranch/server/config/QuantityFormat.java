package dev.anabranch.server.config;

import com.google.common.collect.ImmutableMap;
import java.math.BigDecimal;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text form of a sum of numbers with units. Only 0 needs no unit.
 *
 * @param expectation describes the accepted text in error messages
 * @param unitFactors the value of each unit; formatting uses the first that divides the quantity
 */
record QuantityFormat(String expectation, ImmutableMap<String, Long> unitFactors) {
  private static final Pattern TERM = Pattern.compile("\\G\\s*(\\d+(?:\\.\\d+)?)\\s*(\\p{L}+)\\s*");

  long parseQuantity(String text) {
    if (text.equals("0")) {
      return 0;
    }
    BigDecimal sum = BigDecimal.ZERO;
    int parsedLength = 0;
    for (Matcher term = TERM.matcher(text); term.find(); parsedLength = term.end()) {
      sum = sum.add(new BigDecimal(term.group(1)).multiply(getUnitFactor(term.group(2))));
    }
    if (parsedLength == 0 || parsedLength < text.length()) {
      throw new IllegalArgumentException("expected " + expectation);
    }
    if (sum.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new IllegalArgumentException("the value is too large");
    }
    return sum.longValue();
  }

  String formatQuantity(long quantity) {
    if (quantity == 0) {
      return "0";
    }
    Map.Entry<String, Long> unit =
        unitFactors.entrySet().stream()
            .filter(entry -> quantity % entry.getValue() == 0)
            .findFirst()
            .orElseThrow();
    return quantity / unit.getValue() + unit.getKey();
  }

  private BigDecimal getUnitFactor(String unit) {
    return unitFactors.entrySet().stream()
        .filter(entry -> entry.getKey().equalsIgnoreCase(unit))
        .map(entry -> BigDecimal.valueOf(entry.getValue()))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("expected " + expectation));
  }
}
