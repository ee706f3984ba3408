package dev.anabranch.cluster.membership;

import dev.anabranch.protocol.membership.MoveRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Records changes of a site's voters outside the site's own disks. By default it permits all. */
public interface VoterRegistry {
  /** Succeeds once the site metadata group may change its voters to the sorted {@code names}. */
  default CompletableFuture<?> permitVoterChange(List<String> names) {
    return CompletableFuture.completedFuture(true);
  }

  /** Succeeds once the partitions may move to the nodes of {@code move}. */
  default CompletableFuture<?> permitMove(MoveRecord move) {
    return CompletableFuture.completedFuture(true);
  }
}
