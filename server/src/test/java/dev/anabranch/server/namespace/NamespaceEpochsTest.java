package dev.anabranch.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.namespace.BackupPosition;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.NamespaceEpochs.SiteBackup;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamespaceEpochsTest {
  /** East is a former site of the namespace. */
  private static final NamespaceRecord NAMESPACE =
      NamespaceRecord.newBuilder().setId("freight").addSites("central").addSites("west").build();

  @ParameterizedTest
  @CsvSource({"30, 20, 10, 2", "30, 0, 0, 2", "10, 20, 30, 1", "0, 0, 0, 0"})
  void restoreOfTheRequiredBackupsTakesTheNewestOfAll(
      long eastCount, long centralCount, long westCount, int expectedSize) {
    List<SiteBackup> backups =
        List.of(
            createBackup("east", eastCount),
            createBackup("central", centralCount),
            createBackup("west", westCount));

    List<SiteBackup> required = NamespaceEpochs.listRequiredBackups(NAMESPACE, backups);

    assertThat(required).hasSize(expectedSize);
    assertThat(NamespaceEpochs.selectBackup(NAMESPACE, required))
        .isEqualTo(NamespaceEpochs.selectBackup(NAMESPACE, backups));
  }

  private static SiteBackup createBackup(String site, long entryCount) {
    BackupPosition position = BackupPosition.newBuilder().setEntryCount(entryCount).build();
    return new SiteBackup(
        site, DirectoryDelta.newBuilder().putBackupPositions(NAMESPACE.getId(), position).build());
  }
}
