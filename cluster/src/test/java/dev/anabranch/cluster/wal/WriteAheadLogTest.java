package dev.anabranch.cluster.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.anabranch.cluster.storage.DiskFile;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.environment.VirtualMachine;
import dev.anabranch.simulator.environment.VirtualProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Fuzzes the log's format with power cuts and damaged files. */
class WriteAheadLogTest {
  private static final int SEGMENT_BYTES = 2048;
  private static final String FIRST_SEGMENT = "wal/0000000001.log";

  enum Damage {
    FLIPPED_BIT,
    RANDOM_BYTES,
    ZEROS,
    TRUNCATION,
    DELETION
  }

  /** A log, and the payloads that were appended to it. */
  private static final class Fixture {
    private final VirtualEnvironment environment;
    private final VirtualMachine machine;
    private final SplittableRandom random;
    private final List<BytesValue> payloads = new ArrayList<>();
    private final List<Long> positions = new ArrayList<>();
    private VirtualProcess process;
    private WriteAheadLog log;
    private int syncedCount;

    Fixture(long seed) throws IOException {
      environment = new VirtualEnvironment(seed);
      machine = environment.getMachine(new NodeId("east", "east-1"));
      random = new SplittableRandom(seed);
      recoverLog();
    }

    /** Checks that the recovered records are a prefix of the appended ones, and keeps that. */
    LogScan recoverLog() throws IOException {
      process = machine.startProcess();
      List<BytesValue> recovered = new ArrayList<>();
      LogScan scan =
          LogScanner.scanLog(
              process.getDisk(), (_, payload) -> recovered.add(BytesValue.parseFrom(payload)));
      assertThat(recovered).isEqualTo(payloads.subList(0, recovered.size()));
      payloads.subList(recovered.size(), payloads.size()).clear();
      positions.subList(recovered.size(), positions.size()).clear();
      log = WriteAheadLog.open(process, process.getDisk(), SEGMENT_BYTES, scan, false);
      return scan;
    }

    void writeBatches(int batchCount) {
      for (int batch = 0; batch < batchCount && machine.isRunning(); batch++) {
        for (int remaining = random.nextInt(1, 6); remaining > 0; remaining--) {
          byte[] bytes = new byte[random.nextInt(random.nextInt(20) == 0 ? 5000 : 200)];
          random.nextBytes(bytes);
          payloads.add(BytesValue.of(ByteString.copyFrom(bytes)));
          positions.add(log.append(payloads.getLast()));
        }
        log.sync(() -> syncedCount = payloads.size());
        environment
            .getScheduler()
            .runUntil("sync", () -> syncedCount == payloads.size() || !machine.isRunning());
      }
    }

    void damageFile(String path, Damage damage) throws IOException {
      int offset = random.nextInt((int) machine.getDisk().getFileSize(path));
      byte[] bytes = new byte[random.nextInt(1, 600)];
      try (DiskFile file = process.getDisk().openFile(path)) {
        switch (damage) {
          case FLIPPED_BIT -> machine.getDisk().corruptFile(path, offset);
          case RANDOM_BYTES -> {
            random.nextBytes(bytes);
            file.write(offset, ByteBuffer.wrap(bytes));
          }
          case ZEROS -> file.write(offset, ByteBuffer.wrap(bytes));
          case TRUNCATION -> file.truncate(offset);
          case DELETION -> process.getDisk().deleteFile(path);
        }
      }
    }

    List<byte[]> readPayloads(long maxBytes) {
      CompletableFuture<List<byte[]>> read =
          log.readPayloads(positions.stream().mapToLong(Long::longValue).toArray(), maxBytes);
      return environment.getScheduler().awaitResult(read);
    }
  }

  @Property(tries = 200)
  void keepsSyncedRecordsThroughPowerCuts(@ForAll long seed) throws IOException {
    var fixture = new Fixture(seed);
    for (int round = 0; round < 5; round++) {
      fixture.machine.getDisk().cutPowerDuringSync(fixture.random.nextInt(1, 20));
      fixture.writeBatches(20);

      assertThat(fixture.recoverLog().corruption()).isNull();
      assertThat(fixture.payloads).hasSizeGreaterThanOrEqualTo(fixture.syncedCount);
      fixture.syncedCount = fixture.payloads.size();
    }
  }

  @Property(tries = 200)
  void ignoresOldRecordsInReusedFiles(@ForAll long seed) throws IOException {
    var fixture = new Fixture(seed);
    fixture.writeBatches(10);
    fixture.machine.getDisk().cutPowerDuringSync(fixture.random.nextInt(1, 100));
    while (fixture.machine.isRunning()) {
      fixture.log.deleteSegmentsBefore(fixture.log.getLastSegment());
      fixture.writeBatches(3);
    }

    List<Long> positions = new ArrayList<>();
    LogScan scan =
        LogScanner.scanLog(
            fixture.machine.startProcess().getDisk(),
            (position, payload) -> {
              assertThat(BytesValue.parseFrom(payload))
                  .isEqualTo(fixture.payloads.get(fixture.positions.indexOf(position)));
              positions.add(position);
            });
    assertThat(scan.corruption()).isNull();
    assertThat(scan.endPosition()).isGreaterThan(fixture.positions.get(fixture.syncedCount - 1));
    assertThat(Collections.indexOfSubList(fixture.positions, positions)).isNotNegative();
  }

  @Property(tries = 500)
  void reportsEveryLossBeforeLastSegment(@ForAll long seed, @ForAll Damage damage)
      throws IOException {
    var fixture = new Fixture(seed);
    fixture.writeBatches(40);
    List<String> paths =
        fixture.machine.getDisk().getFilePaths().stream()
            .filter(path -> path.endsWith(".log"))
            .toList();
    // Without its first segment a log looks truncated. The replicas detect that.
    int firstIndex = damage == Damage.DELETION ? 1 : 0;
    fixture.damageFile(paths.get(fixture.random.nextInt(firstIndex, paths.size() - 1)), damage);
    fixture.machine.killProcess();

    LogScan scan = fixture.recoverLog();
    assertThat(scan.corruption() == null).isEqualTo(fixture.payloads.size() == fixture.syncedCount);

    fixture.syncedCount = fixture.payloads.size();
    fixture.writeBatches(10);
    fixture.machine.cutPower();
    assertThat(fixture.recoverLog().corruption()).isNull();
    assertThat(fixture.payloads).hasSize(fixture.syncedCount);
  }

  @Property(tries = 200)
  void reportsDamagedRecordThatLaterBatchFollows(@ForAll long seed) throws IOException {
    var fixture = new Fixture(seed);
    fixture.writeBatches(fixture.random.nextInt(1, 10));
    long position = fixture.positions.getLast();
    fixture.writeBatches(1);
    String path =
        SegmentFormat.findSegmentPaths(fixture.process.getDisk())
            .get(LogPosition.getSegment(position));
    fixture.machine.getDisk().corruptFile(path, LogPosition.getOffset(position));

    assertThatThrownBy(() -> fixture.readPayloads(Long.MAX_VALUE))
        .hasRootCauseInstanceOf(CorruptLogException.class);
    fixture.machine.killProcess();
    assertThat(fixture.recoverLog().corruption()).isNotNull();
  }

  @Test
  void readsRecordsUpToLimitAndNoneFromDeletedSegments() throws IOException {
    var fixture = new Fixture(1);
    fixture.writeBatches(30);
    assertThat(fixture.readPayloads(Long.MAX_VALUE))
        .containsExactlyElementsOf(fixture.payloads.stream().map(BytesValue::toByteArray).toList());
    assertThat(fixture.readPayloads(1)).hasSize(1);

    fixture.log.deleteSegmentsBefore(2);
    assertThat(fixture.readPayloads(Long.MAX_VALUE)).isEmpty();
    assertThat(fixture.machine.getDisk().getFilePaths()).doesNotContain(FIRST_SEGMENT);
  }

  @Test
  void refusesNewerFormatVersion() throws IOException {
    var fixture = new Fixture(1);
    try (DiskFile file = fixture.process.getDisk().openFile(FIRST_SEGMENT)) {
      ByteBuffer header = ByteBuffer.allocate(20);
      file.read(0, header);
      var checksum = new CRC32C();
      checksum.update(header.putInt(4, 2).array(), 0, 16);
      file.write(0, header.putInt(16, (int) checksum.getValue()).flip());
    }
    fixture.machine.killProcess();
    assertThatThrownBy(fixture::recoverLog).hasMessageContaining("format version 2");
  }
}
