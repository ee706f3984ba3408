package dev.anabranch.server.multisite.failover;

import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_AUTOMATIC;
import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_FORCED;
import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_GRACEFUL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.LossVersions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FailoverEditorTest {
  private final NamespaceRecord.Builder namespace = NamespaceRecord.newBuilder();

  @ParameterizedTest
  @EnumSource(names = {"FAILOVER_KIND_GRACEFUL", "FAILOVER_KIND_FORCED"})
  void lagWindowOfADeadSiteOutlastsTheRecentFailovers(FailoverKind laterKind) {
    addFailover(FAILOVER_KIND_GRACEFUL, "west");
    addFailover(FAILOVER_KIND_FORCED, "east");
    for (int count = 0; count < 150; count++) {
      addFailover(laterKind, "central");
      addFailover(laterKind, "west");
    }

    assertThat(namespace.getFailoversList())
        .hasSize(201)
        .first()
        .extracting(FailoverRecord::getSourceSite)
        .isEqualTo("east");
  }

  @Test
  void lagWindowOutlastsTheRestartsOfItsSite() {
    addFailover(FAILOVER_KIND_FORCED, "east", "west");
    addFailover(FAILOVER_KIND_GRACEFUL, "west", "east");
    for (int count = 0; count < 300; count++) {
      addFailover(FAILOVER_KIND_AUTOMATIC, "east", "east");
    }

    assertThat(namespace.getFailoversList())
        .hasSize(201)
        .first()
        .extracting(FailoverRecord::getTargetSite)
        .isEqualTo("west");
  }

  @Test
  void namespaceIsScannedAfterALossAlthoughTheRecordOfItsMoveIsRemoved() {
    namespace.setActiveSite("west");
    addFailover(FAILOVER_KIND_GRACEFUL, "east");
    for (int count = 0; count < 300; count++) {
      addFailover(FAILOVER_KIND_GRACEFUL, "west");
    }

    assertThat(namespace.getFailoversList()).noneMatch(move -> move.getSourceSite().equals("east"));
    assertThat(LossVersions.canHaveStandbyData(namespace.build())).isTrue();
  }

  private void addFailover(FailoverKind kind, String sourceSite) {
    addFailover(kind, sourceSite, "");
  }

  private void addFailover(FailoverKind kind, String sourceSite, String targetSite) {
    namespace
        .addFailoversBuilder()
        .setTargetSite(targetSite)
        .setKind(kind)
        .setSourceSite(sourceSite)
        .setState(FailoverState.FAILOVER_STATE_COMPLETED);
    FailoverEditor.removeOldRecords(namespace);
  }
}
