import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Runs before protoc. Takes the directory of the .proto files and the build directory. */
public final class GenerationPreparer {
  private static final List<String> OUTPUT_DIRECTORIES =
      List.of("generated-sources", "protobuf-maven-plugin", "classes");

  private GenerationPreparer() {}

  public static void main(String[] arguments) throws Exception {
    Path buildDirectory = Files.createDirectories(Path.of(arguments[1]));
    deleteStaleOutput(Path.of(arguments[0]), buildDirectory);
    TemporalDescriptorExporter.main(
        new String[] {buildDirectory.resolve("temporal.binpb").toString()});
  }

  /** protoc leaves the class of a removed message behind, and that class no longer compiles. */
  private static void deleteStaleOutput(Path protoDirectory, Path buildDirectory)
      throws IOException {
    Path stampFile = buildDirectory.resolve("proto.stamp");
    long stampMillis = stampFile.toFile().lastModified();
    try (Stream<Path> sources = Files.walk(protoDirectory)) {
      if (sources.allMatch(source -> source.toFile().lastModified() < stampMillis)) {
        return;
      }
    }
    for (String name : OUTPUT_DIRECTORIES) {
      if (Files.exists(buildDirectory.resolve(name))) {
        try (Stream<Path> outputs = Files.walk(buildDirectory.resolve(name))) {
          for (Path output : outputs.sorted(Comparator.reverseOrder()).toList()) {
            Files.delete(output);
          }
        }
      }
    }
    Files.writeString(stampFile, "");
  }
}
