package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.environment.VirtualMachine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The virtual disk must behave like the file system. */
@ParameterizedClass(name = "isVirtual={0}")
@ValueSource(booleans = {false, true})
final class DiskContractTest {
  private final boolean isVirtual;
  private Disk disk;

  DiskContractTest(boolean isVirtual) {
    this.isVirtual = isVirtual;
  }

  @BeforeEach
  void openDisk(@TempDir Path directory) {
    VirtualMachine machine = new VirtualEnvironment(1).getMachine(new NodeId("east", "east-1"));
    disk = isVirtual ? machine.startProcess().getDisk() : new FileDisk(directory);
  }

  @Test
  void fileMatchesByteArrayAfterRandomWritesAndTruncations() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] expected = new byte[0];
    try (DiskFile file = disk.openFile("log/segment")) {
      for (int operationIndex = 0; operationIndex < 300; operationIndex++) {
        int position = random.nextInt(4000);
        if (random.nextInt(4) == 0) {
          file.truncate(position);
          expected = Arrays.copyOf(expected, Math.min(position, expected.length));
        } else {
          byte[] bytes = new byte[random.nextInt(1, 1500)];
          random.nextBytes(bytes);
          file.write(position, ByteBuffer.wrap(bytes));
          expected = Arrays.copyOf(expected, Math.max(position + bytes.length, expected.length));
          System.arraycopy(bytes, 0, expected, position, bytes.length);
        }
        ByteBuffer content = ByteBuffer.allocate(6000);
        assertThat(file.getSize()).isEqualTo(expected.length);
        assertThat(file.read(expected.length + 1, content)).isZero();
        assertThat(Arrays.copyOf(content.array(), file.read(0, content))).isEqualTo(expected);
      }
    }
  }

  @Test
  void listsRenamesAndDeletesFiles() throws IOException {
    assertThat(disk.listFiles("log")).isEmpty();
    for (String path : new String[] {"log/c", "log/a", "log/b", "log/nested/d", "top"}) {
      disk.openFile(path).close();
    }
    disk.renameFile("log/c", "log/a");
    disk.deleteFile("log/absent");
    disk.syncDirectory("log");
    assertThat(disk.listFiles("log")).containsExactly("a", "b");
    assertThat(disk.listFiles("")).containsExactly("top");
    assertThatIOException().isThrownBy(() -> disk.renameFile("log/c", "log/a"));
  }

  @Test
  void valueFileReturnsLastValue() throws IOException {
    ValueFile file = new ValueFile(disk, "identity", 1);
    assertThat(file.readValue()).isNull();
    file.writeValue(new byte[] {1, 2, 3});
    file.writeValue(new byte[] {4});
    assertThat(file.readValue()).containsExactly(4);
  }

  @Test
  void valueFileRejectsOtherVersionAndCorruptContent() throws IOException {
    new ValueFile(disk, "identity", 2).writeValue(new byte[] {1});
    ValueFile file = new ValueFile(disk, "identity", 1);
    assertThatIOException()
        .isThrownBy(file::readValue)
        .withMessage("file identity has format version 2, expected 1");
    try (DiskFile content = disk.openFile("identity")) {
      content.write(4, ByteBuffer.wrap(new byte[] {9}));
    }
    assertThatThrownBy(file::readValue).isInstanceOf(StorageCorruptionException.class);
  }
}
