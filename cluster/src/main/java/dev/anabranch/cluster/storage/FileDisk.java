package dev.anabranch.cluster.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** A {@link Disk} on a directory of the local file system. */
public final class FileDisk implements Disk {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);
  private static final long MAX_RESERVE_BYTES = 2L << 30;
  private static final int RESERVE_DIVISOR = 20;

  private final Path rootDirectory;
  private final LongSupplier headroomBytes;
  private final boolean isReadOnly;
  private final AtomicBoolean wasFull = new AtomicBoolean();

  public FileDisk(Path rootDirectory) {
    this(rootDirectory, () -> 0);
  }

  /** {@code headroomBytes} is added to the reserve below which the disk counts as full. */
  public FileDisk(Path rootDirectory, LongSupplier headroomBytes) {
    this(rootDirectory, headroomBytes, false);
  }

  private FileDisk(Path rootDirectory, LongSupplier headroomBytes, boolean isReadOnly) {
    this.headroomBytes = headroomBytes;
    this.rootDirectory = rootDirectory.toAbsolutePath().normalize();
    this.isReadOnly = isReadOnly;
  }

  /** Returns a disk whose {@link #openFile} creates nothing and needs no write permission. */
  public static FileDisk openReadOnly(Path rootDirectory) {
    return new FileDisk(rootDirectory, () -> 0, true);
  }

  /** Creates {@code directory} and its ancestors, and makes their entries durable. */
  static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = Objects.requireNonNull(directory.toAbsolutePath().getParent());
      createDirectories(parent);
      Files.createDirectories(directory);
      forceDirectory(parent);
    }
  }

  @Override
  public DiskFile openFile(String path) throws IOException {
    Path file = resolvePath(path);
    if (isReadOnly) {
      return new ChannelFile(FileChannel.open(file, READ));
    }
    createDirectories(Objects.requireNonNull(file.getParent()));
    return new ChannelFile(FileChannel.open(file, CREATE, READ, WRITE));
  }

  @Override
  public LogOutput openLogOutput(String path) throws IOException {
    LogOutput directOutput = isReadOnly ? null : FileLogOutput.tryOpen(resolvePath(path));
    return directOutput != null ? directOutput : openFile(path);
  }

  @Override
  public DiskFile openUncachedFile(String path) throws IOException {
    openFile(path).close();
    Path file = resolvePath(path);
    FileChannel channel =
        DirectChannels.tryOpen(file, option -> FileChannel.open(file, READ, WRITE, option));
    return channel != null ? new AlignedFile(new ChannelFile(channel), file) : openFile(path);
  }

  @Override
  public BlockWriter openBlockWriter() {
    try {
      return LinuxCalls.isSupported() ? new AioBlockWriter() : Disk.super.openBlockWriter();
    } catch (IOException exception) {
      LOGGER.warn("Writing pages one at a time, because {}", exception.getMessage());
      return Disk.super.openBlockWriter();
    }
  }

  @Override
  public BlockReader openBlockReader() {
    try {
      return LinuxCalls.isSupported() ? new AioBlockReader() : Disk.super.openBlockReader();
    } catch (IOException exception) {
      LOGGER.warn("Reading the disk cache one slot at a time, because {}", exception.getMessage());
      return Disk.super.openBlockReader();
    }
  }

  @Override
  public boolean isFull() {
    long freeBytes = getFreeBytes();
    long reserveBytes = getReserveBytes();
    boolean isFull = freeBytes < reserveBytes;
    if (wasFull.getAndSet(isFull) != isFull) {
      LOGGER
          .atLevel(isFull ? Level.WARN : Level.INFO)
          .log(
              "The disk of {} is {}: {} bytes are free, and the reserve is {} bytes",
              rootDirectory,
              isFull ? "full, so the site can refuse new work" : "no longer full",
              freeBytes,
              reserveBytes);
    }
    return isFull;
  }

  /** Returns the free space below which the disk counts as full. */
  public long getReserveBytes() {
    long totalBytes = rootDirectory.toFile().getTotalSpace();
    return Math.min(MAX_RESERVE_BYTES, totalBytes / RESERVE_DIVISOR) + headroomBytes.getAsLong();
  }

  @Override
  public long getFreeBytes() {
    return rootDirectory.toFile().getUsableSpace();
  }

  @Override
  public List<String> listFiles(String directory) throws IOException {
    Path path = resolvePath(directory);
    if (!Files.exists(path)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries
          .filter(Files::isRegularFile)
          .map(entry -> entry.getFileName().toString())
          .sorted()
          .toList();
    }
  }

  @Override
  public void deleteFile(String path) throws IOException {
    Files.deleteIfExists(resolvePath(path));
  }

  @Override
  public void renameFile(String sourcePath, String targetPath) throws IOException {
    Path target = resolvePath(targetPath);
    createDirectories(Objects.requireNonNull(target.getParent()));
    Files.move(resolvePath(sourcePath), target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    Path path = resolvePath(directory);
    createDirectories(path);
    forceDirectory(path);
  }

  private static void forceDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  private Path resolvePath(String path) {
    Path resolved = rootDirectory.resolve(path).normalize();
    checkArgument(resolved.startsWith(rootDirectory), "path %s is outside %s", path, rootDirectory);
    return resolved;
  }

  private record ChannelFile(FileChannel channel) implements DiskFile {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public int read(long position, ByteBuffer target) throws IOException {
      int totalByteCount = 0;
      while (target.hasRemaining()) {
        int byteCount = channel.read(target, position + totalByteCount);
        if (byteCount < 0) {
          break;
        }
        totalByteCount += byteCount;
      }
      return totalByteCount;
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      for (long cursor = position; source.hasRemaining(); ) {
        cursor += channel.write(source, cursor);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    /** Calls fdatasync, which omits timestamps but includes the size. */
    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
