package dev.anabranch.server.api.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.JsonFormat;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.SnapshotId;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.Member;
import dev.anabranch.protocol.consensus.StateChunk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupFilesTest {
  private static final BackupManifest MANIFEST =
      BackupManifest.newBuilder()
          .setFormatVersion(2)
          .setBackupId("b1")
          .setSite("east")
          .setPartitionCount(1)
          .addSnapshots(
              SnapshotInfo.newBuilder()
                  .setId(SnapshotId.newBuilder().setBackupId("b1").setPartition(0))
                  .setNode(Member.newBuilder().setSite("east"))
                  .setAppliedIndex(17))
          .addSnapshots(
              SnapshotInfo.newBuilder()
                  .setId(SnapshotId.newBuilder().setBackupId("b1").setGlobalMetadata(true))
                  .setAppliedIndex(5))
          .build();

  @TempDir private Path directory;

  @Test
  void noFlippedBitChangesTheManifest() throws IOException {
    getFiles().writeManifest(MANIFEST);
    BackupManifest expected = getFiles().readManifest();
    byte[] content = Files.readAllBytes(getManifestPath());

    for (int bitIndex = 0; bitIndex < 8 * content.length; bitIndex++) {
      byte[] flipped = content.clone();
      flipped[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      Files.write(getManifestPath(), flipped);
      try {
        assertThat(getFiles().readManifest()).as("bit %d", bitIndex).isEqualTo(expected);
      } catch (IOException refusal) {
        assertThat(refusal).hasMessageContaining("manifest.json");
      }
    }
  }

  @Test
  void manifestWithoutAChecksumNeedsKnownKeysAndEveryGroup() throws IOException {
    writeChunks();
    String json = JsonFormat.printer().print(MANIFEST);
    Files.writeString(getManifestPath(), json);
    assertThat(getFiles().readManifest()).isEqualTo(MANIFEST);

    Files.writeString(getManifestPath(), json.replace("appliedIndex", "appliedIndey"));
    assertThatThrownBy(() -> getFiles().readManifest()).hasMessageContaining("appliedIndey");

    Files.writeString(
        getManifestPath(), JsonFormat.printer().print(MANIFEST.toBuilder().removeSnapshots(0)));
    assertThatThrownBy(() -> getFiles().readManifest()).hasMessageContaining("does not list");
  }

  @ParameterizedTest
  @CsvSource({"17,16", "5,4", "b1,b3", "east,eart", "2,3"})
  void manifestWithoutAChecksumMustMatchItsSnapshots(String original, String changed)
      throws IOException {
    writeChunks();
    String json = JsonFormat.printer().print(MANIFEST);
    Files.writeString(getManifestPath(), json.replaceFirst(original, changed));

    assertThatThrownBy(() -> getFiles().readManifest())
        .hasMessageContaining("manifest.json is corrupt");
  }

  private void writeChunks() throws IOException {
    for (SnapshotInfo snapshot : MANIFEST.getSnapshotsList()) {
      StateChunk.Builder chunk = StateChunk.newBuilder().setLast(true);
      chunk.getAppliedEntryBuilder().setIndex(snapshot.getAppliedIndex());
      getFiles().writeChunk(snapshot.getId(), 0, chunk.build());
    }
  }

  private BackupFiles getFiles() {
    return new BackupFiles(new FileDisk(directory));
  }

  private Path getManifestPath() {
    return directory.resolve("manifest.json");
  }
}
