package dev.anabranch.cluster.consensus.witness;

import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.DiskMark;
import dev.anabranch.protocol.consensus.DiskQuery;
import dev.anabranch.protocol.consensus.DiskVerdict.Result;
import dev.anabranch.protocol.consensus.WitnessNote;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The last mark that this node has received from each peer, and the verdicts that follow from it.
 *
 * <p>A note shows that a disk is old if the disk's mark is lower. It shows that a disk is current
 * only if the peer stopped when its marks did: the disk's mark must be close to the note, and this
 * node must have stopped too, have seen the peer's connection close, or have heard from another
 * witness that the marks ended there at the same point. After silence without any of these, the
 * peer may have continued behind a network cut, and the note has lapsed.
 */
final class PeerNotes {
  /**
   * The marks that can be in flight or unsynced at the witness, and one for an uneven power cut.
   */
  private static final int MAX_UNSEEN_MARKS = 3;

  private static final class Note {
    private final DiskMark mark;
    private final long tickNumber;
    private boolean isSettled;
    private boolean isLapsed;
    private boolean isRecovered;

    /** The last note of the peer's previous run, which its current run can still ask about. */
    private @Nullable Note previousRun;

    Note(DiskMark mark, long tickNumber) {
      this.mark = mark;
      this.tickNumber = tickNumber;
    }
  }

  private final Map<NodeId, Note> notes = new TreeMap<>();
  private final Map<NodeId, Long> disconnectTicks = new TreeMap<>();
  private long tickNumber;

  PeerNotes(List<WitnessNote> recoveredNotes) {
    for (WitnessNote recovered : recoveredNotes) {
      var note = new Note(recovered.getMark(), tickNumber);
      note.isSettled = true;
      note.isRecovered = true;
      note.isLapsed = recovered.getLapsed();
      notes.put(GroupMembers.decodeMember(recovered.getNode()), note);
    }
  }

  boolean isEmpty() {
    return notes.isEmpty();
  }

  List<WitnessNote> encodeNotes() {
    return encodeMatchingNotes(_ -> true);
  }

  /** Returns the notes of the peers whose marks ended while this process was listening. */
  List<WitnessNote> encodeSilentNodes() {
    return encodeMatchingNotes(note -> note.isSettled && !note.isRecovered);
  }

  /** Takes another witness's note of a peer that it no longer hears from either. */
  void corroborateSilence(WitnessNote other) {
    Note note = notes.get(GroupMembers.decodeMember(other.getNode()));
    if (note != null
        && note.mark.getRunId() == other.getMark().getRunId()
        && Math.abs(note.mark.getSequence() - other.getMark().getSequence()) <= 1) {
      note.isLapsed = false;
    }
  }

  /** Returns whether {@code mark} is the first of its run. */
  boolean recordMark(NodeId peer, DiskMark mark) {
    Note last = notes.get(peer);
    var note = new Note(mark, tickNumber);
    boolean isNewRun = last == null || last.mark.getRunId() != mark.getRunId();
    if (last != null && isNewRun) {
      settleNote(peer, last);
      last.previousRun = null;
      note.previousRun = last;
    } else if (last != null) {
      if (mark.getSequence() < last.mark.getSequence()) {
        return false;
      }
      note.previousRun = last.previousRun;
    }
    notes.put(peer, note);
    return isNewRun;
  }

  void recordDisconnect(NodeId peer) {
    if (notes.containsKey(peer)) {
      disconnectTicks.put(peer, tickNumber);
    }
  }

  void handleTick() {
    tickNumber++;
    notes.forEach(
        (peer, note) -> {
          if (tickNumber - note.tickNumber > MAX_UNSEEN_MARKS) {
            settleNote(peer, note);
          }
        });
  }

  Result classifyDisk(NodeId peer, DiskQuery query) {
    Note note = notes.get(peer);
    if (note != null && note.mark.getRunId() == query.getCurrentRunId()) {
      note = note.previousRun;
    }
    if (note == null) {
      return Result.UNKNOWN;
    }
    DiskMark disk = query.getRecoveredMark();
    if (note.mark.getRunId() != disk.getRunId()) {
      return note.mark.getRunNumber() < disk.getRunNumber() ? Result.UNKNOWN : Result.OLD;
    }
    long unseenMarks = disk.getSequence() - note.mark.getSequence();
    if (unseenMarks < 0) {
      return Result.OLD;
    }
    boolean isCurrent = note.isSettled && !note.isLapsed && unseenMarks <= MAX_UNSEEN_MARKS;
    return isCurrent ? Result.CURRENT : Result.UNKNOWN;
  }

  private List<WitnessNote> encodeMatchingNotes(Predicate<Note> filter) {
    return notes.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(
            entry ->
                WitnessNote.newBuilder()
                    .setNode(GroupMembers.encodeMember(entry.getKey()))
                    .setMark(entry.getValue().mark)
                    .setLapsed(entry.getValue().isLapsed)
                    .build())
        .toList();
  }

  private void settleNote(NodeId peer, Note note) {
    if (!note.isSettled) {
      note.isSettled = true;
      // A disconnect can overtake the last mark, which travels on another connection.
      boolean isDisconnected =
          disconnectTicks.getOrDefault(peer, Long.MIN_VALUE) >= note.tickNumber - 1;
      note.isLapsed = !isDisconnected;
    }
  }
}
