package dev.anabranch.server.objectstore;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files under a directory. An object appears by a link or a rename, after its content is
 * synced. The directory itself is never created, because it can be a file system that is not
 * mounted.
 */
final class DirectoryObjectStore implements ObjectStore {
  private static final String LOCK_FILE_NAME = ".lock";

  private final ObjectStoreUrl url;
  private final Path root;

  DirectoryObjectStore(ObjectStoreUrl url) {
    this.url = url;
    this.root = Path.of(url.path());
  }

  @Override
  public String formatUrl(String key) {
    return url + "/" + key;
  }

  @Override
  public @Nullable ByteString readRange(String key, long offset, int length) {
    try (FileChannel file = FileChannel.open(resolveKey(key))) {
      return UnsafeByteOperations.unsafeWrap(
          Channels.newInputStream(file.position(offset)).readNBytes(length));
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException failure) {
      throw url.createStoreError("read", key, failure.toString());
    }
  }

  @Override
  public boolean createObject(String key, ByteSource content) {
    Path target = resolveKey(key);
    try {
      Files.createDirectories(target.getParent());
      boolean isCreated = linkFile(target, writeTemporaryFile(target, content));
      syncDirectories(target);
      deleteTemporaryFiles(target);
      return isCreated;
    } catch (IOException failure) {
      throw url.createStoreError("write", key, failure.toString());
    }
  }

  @Override
  public synchronized boolean updateObject(String key, Supplier<ByteSource> edit) {
    Path target = resolveKey(key);
    try (FileChannel lockFile =
            FileChannel.open(
                root.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock _ = lockFile.lock()) {
      Files.move(writeTemporaryFile(target, edit.get()), target, StandardCopyOption.ATOMIC_MOVE);
      syncDirectories(target);
      deleteTemporaryFiles(target);
      return true;
    } catch (IOException failure) {
      throw url.createStoreError("write", key, failure.toString());
    }
  }

  @Override
  public List<String> listNames(String directory) {
    try (Stream<Path> files = Files.list(resolveKey(directory))) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException | UncheckedIOException failure) {
      throw url.createStoreError("list", directory, failure.toString());
    }
  }

  private Path resolveKey(String key) {
    if (!Files.isDirectory(root)) {
      throw url.createStoreError("access", key, root + " is not a directory on this node");
    }
    return root.resolve(key);
  }

  private static boolean linkFile(Path target, Path source) throws IOException {
    try {
      Files.createLink(target, source);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } catch (NoSuchFileException failure) {
      // A writer that has created the target deletes the temporary files of all others.
      if (Files.exists(target)) {
        return false;
      }
      throw failure;
    }
  }

  private static Path writeTemporaryFile(Path target, ByteSource content) throws IOException {
    Path path = target.resolveSibling("." + target.getFileName() + "." + UUID.randomUUID());
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      OutputStream output = new BufferedOutputStream(Channels.newOutputStream(file), 1 << 16);
      content.copyTo(output);
      output.flush();
      file.force(true);
    } catch (IOException | RuntimeException failure) {
      Files.deleteIfExists(path);
      throw failure;
    }
    return path;
  }

  /** Includes the files of writers that have crashed. */
  private static void deleteTemporaryFiles(Path target) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(target.getParent(), "." + target.getFileName() + ".*")) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
  }

  private void syncDirectories(Path target) throws IOException {
    for (Path path = target.getParent();
        path != null && path.startsWith(root);
        path = path.getParent()) {
      try (FileChannel directory = FileChannel.open(path)) {
        directory.force(true);
      }
    }
  }
}
