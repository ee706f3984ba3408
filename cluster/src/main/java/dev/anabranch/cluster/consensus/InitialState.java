package dev.anabranch.cluster.consensus;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.protocol.membership.RestoreInfo;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * The rows with which groups are founded, such as those of a backup. A group's first founder
 * imports them and the other members copy them from it. A group that has had an election ignores
 * them. Thread-safe.
 */
public interface InitialState {
  /** Returns what the founders compare, so that they import the same rows. */
  default RestoreInfo describeRestore() {
    return RestoreInfo.getDefaultInstance();
  }

  /** Returns the index at which the rows of {@code group} were read, if there are any. */
  OptionalLong findAppliedIndex(GroupId group);

  /** Blocks to read the first chunk, for an empty {@code startKey}, or else the next one. */
  StateChunk readChunk(GroupId group, ByteString startKey) throws IOException;
}
