package dev.anabranch.cli;

import dev.anabranch.server.config.Durations;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Accepts durations in the format of the configuration file, such as {@code 40ms}. */
public final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    try {
      return Durations.parseDuration(text);
    } catch (IllegalArgumentException exception) {
      throw new TypeConversionException("'" + text + "': " + exception.getMessage());
    }
  }
}
