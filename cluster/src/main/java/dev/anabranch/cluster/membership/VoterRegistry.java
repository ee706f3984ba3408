package dev.anabranch.cluster.membership;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Records the voters of the site metadata group outside the site's own disks. */
@FunctionalInterface
public interface VoterRegistry {
  /** Succeeds once the group may change its voters to the sorted {@code names}. */
  CompletableFuture<?> recordVoters(List<String> names);
}
