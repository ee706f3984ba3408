package dev.anabranch.cli.tool;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where a command keeps its cluster: a given directory, or a temporary one. */
record WorkDirectory(Path path, boolean isTemporary) {
  static WorkDirectory create(@Nullable Path requestedPath, String commandName) throws IOException {
    return requestedPath != null
        ? new WorkDirectory(requestedPath, false)
        : new WorkDirectory(Files.createTempDirectory("anabranch-" + commandName + "-"), true);
  }

  /** Called only after a success, so that the logs of a failure remain. */
  void deleteIfTemporary() throws IOException {
    if (isTemporary) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
