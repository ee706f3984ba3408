package dev.anabranch.server.namespace;

import java.util.function.Consumer;

/**
 * Says whether this node can write for a namespace (rule R1). Thread-safe.
 *
 * <p>A graceful failover releases the lease through the fence that it commits in every partition.
 * The source site's nodes can therefore still report {@link Authority.Active} for a moment after
 * the target site has started, and a partition must check its fence as well.
 */
public interface NamespaceAuthority {
  /** Reads the monotonic clock on each call, so the result must not be cached. */
  Authority getAuthority(String namespaceId);

  /** Returns whether this node holds its site's lease, which a standby has too. */
  boolean hasLease();

  /** Returns whether the renewal of this node's lease is overdue by more than a second. */
  boolean isRenewalLate();

  /**
   * Returns whether the directory names this site's incarnation. If so, a namespace record that is
   * read afterwards shows whether the site has started with empty disks or from a backup.
   */
  boolean isSiteRegistered();

  /** Returns the incarnation on this site's disks, or 0 if this node does not know it yet. */
  long getSiteIncarnation();

  /**
   * Reports that a transition with {@code version} exists. From now on this node is not active
   * under a lower version.
   */
  void reportVersion(String namespaceId, long version);

  /**
   * Calls {@code listener} on the control loop with the ID of each namespace whose authority may
   * have changed. The call for an expired lease can be late. The listener must not block.
   */
  Subscription addListener(Consumer<String> listener);
}
