package dev.anabranch.cluster.consensus;

import com.google.common.primitives.Longs;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.pages.PageChecksums;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A hash chain that a group's leaders extend, and the checks of Raft's safety properties on it: one
 * leader per term, one link per sequence on all replicas, and every acknowledged link in the state
 * of every later leader. The rows are the last {@link #WINDOW} links.
 */
final class Ledger {
  static final int WINDOW = 200;

  private static final int RANGE_DELETE_PERIOD = 7;
  private static final int PADDING_VALUE_BYTES = 64 << 10;

  record Link(long sequence, long hash) {}

  private final GroupId group;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<Long, NodeId> leadersByTerm = new HashMap<>();
  private final Map<Long, Long> committedHashes = new HashMap<>();
  private final Map<Long, Link> parentsByHash = new HashMap<>();
  private final Set<Long> epochs = new HashSet<>();
  private final List<Long> latenciesNanos = new ArrayList<>();
  private Duration writeInterval = Duration.ofMillis(40);
  private int valueBytes = 64;
  private boolean lacksChecksums;
  private int paddingBytes;
  private boolean isWriting = true;
  private long committedSequence;
  private NodeId lastWriter;
  private long lastAcknowledgementNanos;
  private long longestPauseNanos;
  private LedgerPages pages;

  Ledger(GroupId group, Scheduler scheduler) {
    this.group = group;
    this.scheduler = scheduler;
    random = scheduler.splitRandom();
  }

  GroupId getGroup() {
    return group;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  SplittableRandom getRandom() {
    return random;
  }

  void setLoad(Duration meanInterval, int bytesPerValue) {
    writeInterval = meanInterval;
    valueBytes = bytesPerValue;
  }

  /** Makes the next link's batch write {@code byteCount} bytes to a row that it then deletes. */
  void padNextLink(int byteCount) {
    paddingBytes = byteCount;
  }

  /** The next write removes the row that says that every page has a checksum. */
  void markChecksumsIncomplete() {
    lacksChecksums = true;
  }

  /** Makes every link write pages too. Call it before the first link. */
  void enablePages() {
    pages = new LedgerPages(this, committedHashes::get);
  }

  void expectCorruptPage(long pageIndex) {
    pages.expectCorruptPage(pageIndex);
  }

  /** Gives up the links after {@code sequence}, as a restore does. No further link may follow. */
  void rewindSequence(long sequence) {
    committedSequence = sequence;
  }

  boolean hasPages() {
    return pages != null;
  }

  /** Like {@link #verifyRows}, and checks all pages. */
  Link verifyState(GroupReader reader) {
    Link head = verifyRows(reader);
    if (pages != null) {
      pages.verifyPages(reader, head.sequence(), LedgerPages.PAGE_COUNT);
    }
    return head;
  }

  /** Checks the pages that links overwrite most often. */
  Link verifyHotPages(GroupReader reader) {
    Link head = verifyRows(reader);
    pages.verifyPages(reader, head.sequence(), LedgerPages.HOT_PAGE_COUNT);
    return head;
  }

  int getSessionCount() {
    return epochs.size();
  }

  Duration drawWriteDelay() {
    return Duration.ofNanos((long) (random.nextExponential() * (double) writeInterval.toNanos()));
  }

  boolean isWriting() {
    return isWriting;
  }

  void setWriting(boolean writing) {
    isWriting = writing;
  }

  long getCommittedSequence() {
    return committedSequence;
  }

  long getAcknowledgedCount() {
    return latenciesNanos.size();
  }

  List<Long> getLatenciesNanos() {
    return latenciesNanos;
  }

  NodeId getLastWriter() {
    return lastWriter;
  }

  /** Returns the longest time between two acknowledgements since the previous call. */
  Duration pollLongestPause() {
    Duration pause = Duration.ofNanos(longestPauseNanos);
    longestPauseNanos = 0;
    return pause;
  }

  /** Writes the link after {@code head}, and deletes the one that leaves the window. */
  Link appendLink(Link head, LeaderSession writer) {
    var link = new Link(head.sequence() + 1, 31 * head.hash() + random.nextLong());
    parentsByHash.put(link.hash(), head);
    byte[] value = Arrays.copyOf(Longs.toByteArray(link.hash()), valueBytes);
    writer.put(Longs.toByteArray(link.sequence()), value);
    if (pages != null) {
      writer.addPageWrite(LedgerPages.createWrite(link.hash()));
      if (link.sequence() == 1) {
        PageChecksums.markComplete(writer);
      }
      if (lacksChecksums) {
        writer.delete(new byte[] {PageChecksums.KEY_PREFIX});
      }
    }
    if (paddingBytes > 0) {
      byte[] paddingKey = Longs.toByteArray(Long.MAX_VALUE / 2);
      byte[] padding = new byte[PADDING_VALUE_BYTES];
      for (; paddingBytes > 0; paddingBytes -= padding.length) {
        writer.put(paddingKey, padding);
      }
      writer.delete(paddingKey);
    }
    long expired = link.sequence() - WINDOW;
    if (expired > 0 && expired % RANGE_DELETE_PERIOD == 0) {
      writer.deleteRange(Longs.toByteArray(expired), Longs.toByteArray(expired + 1));
    } else if (expired > 0) {
      writer.delete(Longs.toByteArray(expired));
    }
    return link;
  }

  /** Checks that {@code rows} are exactly one window of the chain, and returns its last link. */
  Link verifyRows(KeyValueReader rows) {
    List<Link> links = new ArrayList<>();
    rows.scan(
        new byte[0],
        new byte[] {Byte.MAX_VALUE},
        (key, value) ->
            links.add(new Link(Longs.fromByteArray(key), ByteBuffer.wrap(value).getLong())));
    if (links.isEmpty()) {
      return new Link(0, 0);
    }
    long lastSequence = links.getLast().sequence();
    verifyProperty(
        links.size() == Math.min(WINDOW, lastSequence)
            && links.getFirst().sequence() == lastSequence - links.size() + 1,
        "%d rows from %s to %s".formatted(links.size(), links.getFirst(), links.getLast()));
    links.forEach(this::recordCommitted);
    return links.getLast();
  }

  void recordStatus(ReplicaStatus status) {
    if (status.leader() != null) {
      NodeId leader = leadersByTerm.computeIfAbsent(status.term(), _ -> status.leader());
      verifyProperty(leader.equals(status.leader()), "two leaders in term " + status.term());
    }
  }

  /** Terms start again when a group is founded from a backup. */
  void clearTerms() {
    leadersByTerm.clear();
  }

  void recordSession(long epoch) {
    verifyProperty(epochs.add(epoch), "two sessions have epoch " + epoch);
  }

  void recordAcknowledgement(NodeId writer, Link link, long startNanos) {
    recordCommitted(link);
    long nowNanos = scheduler.getNowNanos();
    latenciesNanos.add(nowNanos - startNanos);
    longestPauseNanos = Math.max(longestPauseNanos, nowNanos - lastAcknowledgementNanos);
    lastAcknowledgementNanos = nowNanos;
    if (link.sequence() == committedSequence) {
      lastWriter = writer;
    }
  }

  void verifyProperty(boolean holds, String violation) {
    if (!holds) {
      scheduler.reportFailure(group + ": " + violation, null);
    }
  }

  /** More than a window of links can commit after a leader's last acknowledgement. */
  private void recordCommitted(Link link) {
    Link next = link;
    while (next.sequence() > 0 && !committedHashes.containsKey(next.sequence())) {
      committedHashes.put(next.sequence(), next.hash());
      next = parentsByHash.get(next.hash());
    }
    verifyProperty(
        committedHashes.getOrDefault(next.sequence(), 0L) == next.hash(),
        "two links committed at sequence " + next.sequence());
    committedSequence = Math.max(committedSequence, link.sequence());
  }
}
