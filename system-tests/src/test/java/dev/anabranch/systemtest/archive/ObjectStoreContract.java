package dev.anabranch.systemtest.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.server.objectstore.ByteSources;
import dev.anabranch.server.objectstore.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** What the archive needs of every store. */
final class ObjectStoreContract {
  private static final int WRITER_COUNT = 8;

  private ObjectStoreContract() {}

  static void checkStore(ObjectStore store) {
    assertThat(store.readObject("a/b/c")).isNull();
    assertThat(store.listNames("a")).isEmpty();
    assertThat(store.createObject("a/b/c", toBytes("0123456789"))).isTrue();
    assertThat(store.createObject("a/b/c", toBytes("other"))).isFalse();
    assertThat(store.createObject("a/d", toBytes("d"))).isTrue();
    assertThat(store.readRange("a/b/c", 2, 3)).isEqualTo(toBytes("234"));
    assertThat(store.readRange("a/b/c", 8, 100)).isEqualTo(toBytes("89"));
    assertThat(store.readRange("a/b/c", 20, 1)).isEqualTo(ByteString.EMPTY);
    assertThat(store.listNames("a")).containsExactlyInAnyOrder("b", "d");
    for (int round = 0; round < 3; round++) {
      String key = "race/" + round;
      List<Integer> winners = runWriters(writer -> store.createObject(key, toBytes("w" + writer)));
      assertThat(winners).hasSize(1);
      assertThat(store.readObject(key)).isEqualTo(toBytes("w" + winners.getFirst()));
    }
    List<Integer> updaters =
        runWriters(
            _ ->
                store.updateObject(
                    "a/d",
                    () ->
                        ByteSources.wrapBytes(
                            requireNonNull(store.readObject("a/d")).concat(toBytes("+")))));
    assertThat(updaters).isNotEmpty();
    assertThat(store.readObject("a/d")).isEqualTo(toBytes("d" + "+".repeat(updaters.size())));
    assertThat(store.listNames("race")).hasSize(3);
  }

  /** Returns the indexes of the concurrent writers that have succeeded. */
  private static List<Integer> runWriters(IntPredicate write) {
    List<CompletableFuture<Boolean>> results =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(writer -> supplyAsync(() -> write.test(writer), Thread::startVirtualThread))
            .toList();
    return IntStream.range(0, WRITER_COUNT)
        .filter(index -> results.get(index).join())
        .boxed()
        .toList();
  }

  private static ByteString toBytes(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
