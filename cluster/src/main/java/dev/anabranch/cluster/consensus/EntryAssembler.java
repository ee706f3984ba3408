package dev.anabranch.cluster.consensus;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.consensus.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins the committed entries of a batch that spans several, so that it is applied atomically.
 *
 * <p>Fragments wait here until the batch's last entry has committed. The applied index stays before
 * them meanwhile, so neither a checkpoint nor a state transfer falls inside a batch. A leader
 * appends a batch without interruption: if an entry of a later term follows instead, the batch's
 * end can never commit, and every replica drops the fragments.
 */
final class EntryAssembler {
  private final List<LogEntry> fragments = new ArrayList<>();

  /** Returns how many entries after {@code appliedIndex} wait here. */
  int getFragmentCount(long appliedIndex) {
    if (!fragments.isEmpty() && fragments.getFirst().getIndex() != appliedIndex + 1) {
      // A state transfer has replaced the rows.
      fragments.clear();
    }
    return fragments.size();
  }

  /**
   * Takes the next committed entries, and returns the consecutive entries that can be applied. The
   * last entry of a batch has all its writes, and the others have none.
   */
  List<LogEntry> assembleEntries(List<LogEntry> entries) {
    List<LogEntry> assembled = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      if (entry.getContinued()) {
        fragments.add(entry);
      } else if (fragments.isEmpty()) {
        assembled.add(entry);
      } else {
        finishBatch(entry, assembled);
      }
    }
    return assembled;
  }

  private void finishBatch(LogEntry lastEntry, List<LogEntry> assembled) {
    ByteString writes = ByteString.EMPTY;
    for (LogEntry fragment : fragments) {
      if (fragment.getTerm() == lastEntry.getTerm()) {
        writes = writes.concat(fragment.getWrites());
      }
      assembled.add(fragment.toBuilder().setWrites(ByteString.EMPTY).build());
    }
    fragments.clear();
    assembled.add(
        writes.isEmpty()
            ? lastEntry
            : lastEntry.toBuilder().setWrites(writes.concat(lastEntry.getWrites())).build());
  }
}
