package dev.anabranch.server.node;

import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.ConfigException;
import dev.anabranch.server.config.NodeConfig;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One operation at the size limits needs hundreds of MiB, which no smaller budget can change. */
public final class HeapRequirement {
  private static final Logger LOG = LoggerFactory.getLogger(HeapRequirement.class);

  /** With {@code -Xmx1g}, some collectors report a maximum that lacks a survivor space. */
  private static final long MIN_HEAP_BYTES = 896L << 20;

  private HeapRequirement() {}

  /**
   * Permits a small heap only for a node that no other machine can reach, as in a test.
   *
   * @throws ConfigException if {@code heapBytes} is too small
   */
  public static void checkHeap(NodeConfig config, long heapBytes) {
    if (heapBytes >= MIN_HEAP_BYTES) {
      return;
    }
    String problem =
        "the maximum heap is %d MiB, and calls at the size limits need 1 GiB. Add -Xmx1g or more to ANABRANCH_JAVA_OPTS"
            .formatted(heapBytes >> 20);
    if (!isLoopback(config.listen().client()) || !isLoopback(config.listen().peer())) {
      throw new ConfigException(problem);
    }
    LOG.warn("Large calls can stop this node: {}", problem);
  }

  private static boolean isLoopback(Address address) {
    InetSocketAddress resolved = address.resolveHost();
    return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
  }
}
