package dev.anabranch.server.api.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileReloaderTest {
  @Test
  void repeatsARefusedLoadOfUnchangedFiles(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("certificate"), "old");
    AtomicInteger loadCount = new AtomicInteger();
    CompletableFuture<String> reloadedContent = new CompletableFuture<>();
    try (FileReloader reloader = new FileReloader()) {
      reloader.watchFiles(
          new FileReloader.Reloadable() {
            @Override
            public List<Path> getFiles() {
              return List.of(file);
            }

            @Override
            public void loadFiles() throws IOException {
              switch (loadCount.incrementAndGet()) {
                case 1 -> Files.writeString(file, "new");
                case 2 -> throw new IOException("the certificate is not valid yet");
                default -> reloadedContent.complete(Files.readString(file));
              }
            }
          });

      assertThat(reloadedContent).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("new");
    }
  }
}
