package dev.anabranch.simulator.environment;

import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;

/** One process's handle to the files of a {@link VirtualDisk}. */
final class VirtualFileSystem implements Disk {
  private final VirtualDisk disk;
  private final VirtualProcess process;

  VirtualFileSystem(VirtualDisk disk, VirtualProcess process) {
    this.disk = disk;
    this.process = process;
  }

  @Override
  public DiskFile openFile(String path) {
    return new OpenFile(disk.getFileTable(process).openFile(path));
  }

  /** After a power cut, each sector has any of its versions since the last sync. */
  @Override
  public DiskFile openUncachedFile(String path) {
    FileContent content = disk.getFileTable(process).openFile(path);
    content.enableReordering();
    return new OpenFile(content);
  }

  @Override
  public boolean isFull() {
    return disk.hasOnlyReserve();
  }

  @Override
  public long getFreeBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public List<String> listFiles(String directory) {
    return disk.getFileTable(process).listFiles(directory);
  }

  @Override
  public void deleteFile(String path) {
    disk.getFileTable(process).deleteFile(path);
  }

  @Override
  public void renameFile(String sourcePath, String targetPath) throws IOException {
    disk.getFileTable(process).renameFile(sourcePath, targetPath);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    disk.beginSync(process);
    disk.getFileTable(process).syncDirectory(directory);
  }

  private final class OpenFile implements DiskFile {
    private final FileContent content;
    private boolean isClosed;

    OpenFile(FileContent content) {
      this.content = content;
    }

    @Override
    public long getSize() throws IOException {
      return getContent().getSize();
    }

    @Override
    public int read(long position, ByteBuffer target) throws IOException {
      if (!getContent().isReadable(position, target.remaining())) {
        throw new VirtualDisk.InjectedFault("Input/output error");
      }
      return content.read(position, target);
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      if (position + source.remaining() > getSize()) {
        disk.requireFreeSpace();
      }
      content.write(position, source);
    }

    @Override
    public void truncate(long size) throws IOException {
      getContent().truncate(size);
    }

    @Override
    public void sync() throws IOException {
      disk.beginSync(process);
      getContent().sync();
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private FileContent getContent() throws ClosedChannelException {
      process.requireAlive();
      if (isClosed) {
        throw new ClosedChannelException();
      }
      return content;
    }
  }
}
