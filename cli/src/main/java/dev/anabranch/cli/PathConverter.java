package dev.anabranch.cli;

import dev.anabranch.server.config.LocalPaths;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Accepts the same paths as the configuration file. */
final class PathConverter implements ITypeConverter<Path> {
  @Override
  public Path convert(String text) {
    try {
      return LocalPaths.parsePath(text);
    } catch (IllegalArgumentException exception) {
      throw new TypeConversionException("'" + text + "': " + exception.getMessage());
    }
  }
}
