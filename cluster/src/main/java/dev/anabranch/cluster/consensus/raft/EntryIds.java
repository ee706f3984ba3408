package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.protocol.consensus.EntryId;

/** Creates and orders entry IDs. Of two logs, the one with the greater last ID is more recent. */
public final class EntryIds {
  private EntryIds() {}

  public static EntryId create(long term, long index) {
    return EntryId.newBuilder().setTerm(term).setIndex(index).build();
  }

  public static int compare(EntryId first, EntryId second) {
    int termOrder = Long.compare(first.getTerm(), second.getTerm());
    return termOrder != 0 ? termOrder : Long.compare(first.getIndex(), second.getIndex());
  }

  public static EntryId getMax(EntryId first, EntryId second) {
    return compare(first, second) >= 0 ? first : second;
  }
}
