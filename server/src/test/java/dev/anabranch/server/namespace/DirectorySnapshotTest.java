package dev.anabranch.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.namespace.CreateNamespaceCommand;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DirectorySnapshotTest {
  private static final NamespaceEditor EDITOR = new NamespaceEditor(List.of("east", "west"));

  private final DirectorySnapshot first = addNamespace(DirectorySnapshot.EMPTY, "a");
  private final DirectorySnapshot second = addNamespace(first, "b");
  private final DirectorySnapshot third = addNamespace(second, "c");

  @Test
  void deltaHoldsOnlyTheRecordsThatChangedSinceItsBase() {
    assertThat(third.createDelta(1).getNamespacesList())
        .extracting(NamespaceRecord::getName)
        .containsExactly("b", "c");
    assertThat(third.createDelta(3).getNamespacesList()).isEmpty();
  }

  @Test
  void deltaAppliesToAnyRevisionFromItsBaseOn() {
    assertThat(second.applyDelta(third.createDelta(1)).listNamespaces())
        .isEqualTo(third.listNamespaces());
  }

  @Test
  void olderDeltaAndDeltaWithAGapAreIgnored() {
    assertThat(third.applyDelta(second.createDelta(0))).isSameAs(third);
    assertThat(first.applyDelta(third.createDelta(2))).isSameAs(first);
  }

  @Test
  void repeatedCreationChangesNothing() {
    DirectoryChange change = new DirectoryChange(first);

    EDITOR.createNamespace(change, createCommand("a"));

    assertThat(change.isEmpty()).isTrue();
  }

  @Test
  void eachFailoverVersionIsAboveTheLastAndBelongsToItsSite() {
    assertThat(FailoverVersions.getInitialVersion(0)).isEqualTo(10);
    assertThat(FailoverVersions.getNextVersion(10, 2)).isEqualTo(12);
    assertThat(FailoverVersions.getNextVersion(12, 1)).isEqualTo(21);
    assertThat(FailoverVersions.getNextVersion(21, 1)).isEqualTo(31);
  }

  private static DirectorySnapshot addNamespace(DirectorySnapshot base, String name) {
    DirectoryChange change = new DirectoryChange(base);
    EDITOR.createNamespace(change, createCommand(name));
    return base.applyDelta(change.buildDelta());
  }

  private static CreateNamespaceCommand createCommand(String name) {
    return CreateNamespaceCommand.newBuilder()
        .setNamespaceId("id-" + name)
        .setName(name)
        .setActiveSite("west")
        .build();
  }

  @Test
  void laterOfTwoLiveRecordsWithOneNameWins() {
    NamespaceRecord later =
        NamespaceRecord.newBuilder().setId("a").setName("freight").setRevision(2).build();
    NamespaceRecord earlier = later.toBuilder().setId("b").setRevision(1).build();
    DirectorySnapshot directory =
        DirectorySnapshot.EMPTY.applyDelta(
            DirectoryDelta.newBuilder()
                .setRevision(2)
                .addNamespaces(later)
                .addNamespaces(earlier)
                .build());
    assertThat(directory.listLiveNamespaces()).containsExactly(later);
  }
}
