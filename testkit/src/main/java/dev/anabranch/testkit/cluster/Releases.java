package dev.anabranch.testkit.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Locates the code of another release. */
final class Releases {
  private Releases() {}

  /** {@code release} is an unpacked archive or a built source tree. */
  static String getClassPath(Path release) throws IOException {
    Path buildDirectory = release.resolve("cli/target");
    Path root = Files.isDirectory(buildDirectory) ? buildDirectory : release;
    if (!Files.isDirectory(root.resolve("lib"))) {
      throw new IOException(
          "%s is not a built release: %s does not exist".formatted(release, root.resolve("lib")));
    }
    return root.resolve("lib/*").toString();
  }
}
