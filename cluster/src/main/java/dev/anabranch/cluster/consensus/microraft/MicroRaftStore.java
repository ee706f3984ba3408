package dev.anabranch.cluster.consensus.microraft;

import dev.anabranch.cluster.consensus.raft.RaftStorage;
import dev.anabranch.cluster.transport.NodeId;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;

/**
 * MicroRaft's view of the storage. MicroRaft expects a flush to block. Here it returns at once, and
 * {@link MicroRaftLog} holds back what depends on it.
 */
record MicroRaftStore(RaftStorage storage) implements RaftStore {
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint votedFor = state.getVotedFor();
    storage.saveVote(state.getTerm(), votedFor == null ? null : (NodeId) votedFor.getId());
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(entry -> storage.appendEntry(MicroRaftCodec.encodeEntry(entry)));
  }

  // The append that follows replaces the entries.
  @Override
  public void truncateLogEntriesFrom(long index) {}

  // The host stores identity, members and state, and truncates the log by itself.
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void flush() {}
}
