package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.SiteWatermarks;
import dev.anabranch.protocol.replication.Watermark;
import java.util.List;

/** Look-ups in lists of watermarks. */
public final class Watermarks {
  private Watermarks() {}

  /** Returns the watermark of {@code version}, or the start of its log if the list has none. */
  public static Watermark getOrStart(List<Watermark> watermarks, long version) {
    for (Watermark watermark : watermarks) {
      if (watermark.getFailoverVersion() == version) {
        return watermark;
      }
    }
    return Watermark.newBuilder().setFailoverVersion(version).build();
  }

  /** Returns whether the transition {@code id} is at or below the watermark of its version. */
  public static boolean contains(List<Watermark> watermarks, TransitionId id) {
    return id.getOriginSequence() <= getOrStart(watermarks, id.getFailoverVersion()).getSequence();
  }

  /** Returns whether each of {@code positions} is at or below the watermark of its version. */
  static boolean containsAll(List<Watermark> watermarks, List<Watermark> positions) {
    return positions.stream()
        .allMatch(
            position ->
                position.getSequence()
                    <= getOrStart(watermarks, position.getFailoverVersion()).getSequence());
  }

  /** Returns whether the first entry of {@code version}, its activation, is stored. */
  public static boolean hasActivation(List<Watermark> watermarks, long version) {
    return getOrStart(watermarks, version).getSequence() > 0;
  }

  static NamespaceWatermarks getNamespace(SiteWatermarks site, String namespaceId) {
    for (NamespaceWatermarks namespace : site.getNamespacesList()) {
      if (namespace.getNamespaceId().equals(namespaceId)) {
        return namespace;
      }
    }
    return NamespaceWatermarks.getDefaultInstance();
  }
}
