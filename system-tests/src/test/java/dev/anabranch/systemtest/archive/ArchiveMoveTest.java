package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the archive's URL while its objects are copied. */
class ArchiveMoveTest extends ArchiveFixture {
  private static final String NEW_URL = "s3://other/archive";

  private final Map<String, ByteString> objects = objectStore.getObjects();

  ArchiveMoveTest() {
    super(OPTIONS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyWithoutItsMarkerIsRefused(boolean hasId) {
    if (!hasId) {
      String namespaceId = east.getClient().describeNamespace().getNamespace().getId();
      objects.put(
          "%s/%s/anabranch-archive".formatted(URL, namespaceId), ByteString.copyFromUtf8("1\n"));
    }
    setArchive(URL);
    String runId = closeRun(east, WORKFLOW_ID);
    awaitExpiry();
    copyObjects(url -> url.contains("/batches/"));

    assertThat(catchApiException(() -> setArchive(NEW_URL)))
        .returns(Code.FAILED_PRECONDITION, ApiException::getCode)
        .hasMessageContaining("anabranch-archive");

    copyObjects(_ -> true);
    setArchive(NEW_URL);
    assertThat(describeRun(east, runId).hasCloseTime()).isTrue();
  }

  @Test
  void temporaryFileOfAMarkerDoesNotPreventANewArchive() {
    String namespaceId = east.getClient().describeNamespace().getNamespace().getId();
    objects.put("%s/%s/.anabranch-archive.1".formatted(URL, namespaceId), ByteString.EMPTY);
    setArchive(URL);
    String runId = closeRun(east, WORKFLOW_ID);
    awaitExpiry();

    assertThat(readFeed().listRunIds()).containsExactly(runId);
  }

  /** The offsets cover a round's calls to the store, so some changes overlap an upload. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1000, 1500, 2000, 2500, 3000, 3500})
  void finalCopyAfterTheChangeOfUrlHasEveryBatch(int offsetMillis) {
    setArchive(URL);
    scenario.runFor(ROUNDS);
    objectStore.setExtraDelay(Duration.ofSeconds(1));
    List<String> runIds = new ArrayList<>(List.of(closeRun(east, "before")));
    scenario.runFor(Duration.ofMillis(offsetMillis));
    copyObjects(_ -> true);
    objectStore.setExtraDelay(Duration.ZERO);
    setArchive(NEW_URL);
    copyObjects(_ -> true);
    List<String> copiedRunIds = readFeed().listRunIds();
    runIds.add(closeRun(east, "after"));
    scenario.runFor(ROUNDS);

    assertThat(readFeed().listRunIds()).isEqualTo(copiedRunIds);
    awaitExpiry();
    assertThat(readFeed(NEW_URL).listRunIds()).isEqualTo(runIds);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1000, 1500, 2000, 2500, 3000, 3500})
  void noBatchFollowsTheRemovalOfTheUrl(int offsetMillis) {
    setArchive(URL);
    scenario.runFor(ROUNDS);
    objectStore.setExtraDelay(Duration.ofSeconds(1));
    closeRun(east, "before");
    scenario.runFor(Duration.ofMillis(offsetMillis));
    setArchive("");
    List<String> archivedRunIds = readFeed().listRunIds();
    closeRun(east, "after");
    scenario.runFor(ROUNDS);

    assertThat(readFeed().listRunIds()).isEqualTo(archivedRunIds);
  }

  /** Follows the steps of docs/archive.md, with a removal after the first copy. */
  @Test
  void runThatWasErasedDuringTheFirstCopyStaysErased() {
    setArchive(URL);
    String erasedRunId = closeRun(east, WORKFLOW_ID);
    String keptRunId = closeRun(east, "kept");
    awaitExpiry();
    copyObjects(_ -> true);
    assertThat(removeRuns(east, WORKFLOW_ID, "")).containsExactly(erasedRunId);

    copyObjects(_ -> true);
    setArchive(NEW_URL);
    copyObjects(url -> !objects.containsKey(url.replace(URL, NEW_URL)));
    String laterRunId = closeRun(east, "later");
    awaitExpiry();

    assertThat(catchApiException(() -> describeRun(east, erasedRunId)).getCode())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(listArchivedRunIds(east, "")).containsExactlyInAnyOrder(keptRunId, laterRunId);
    assertThat(readFeed(NEW_URL).listRunIds()).containsExactlyInAnyOrder(keptRunId, laterRunId);
    assertThat(readFeed(NEW_URL).removedRunIds).containsExactly(erasedRunId);
  }

  private void copyObjects(Predicate<String> urlFilter) {
    Map.copyOf(objects)
        .forEach(
            (url, content) -> {
              if (url.startsWith(URL) && urlFilter.test(url)) {
                objects.put(url.replace(URL, NEW_URL), content);
              }
            });
  }
}
