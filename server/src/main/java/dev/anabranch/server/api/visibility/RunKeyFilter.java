package dev.anabranch.server.api.visibility;

import dev.anabranch.protocol.visibility.TermRange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the indexes show of a filter, by run key. The positions of successive calls must not move
 * backward.
 */
interface RunKeyFilter {
  /** In the order in which a conjunction is the minimum of its parts. */
  enum Match {
    NO,
    UNKNOWN,
    YES
  }

  /**
   * Skips keys that do not match, and returns null if no match remains. The result is inclusive
   * only if {@code position} is, or at the key of a posting.
   */
  @Nullable Position seekMatch(Slice slice, Position position);

  /** Tests the run whose key {@code position} is at. */
  Match testRun(Slice slice, Position position);

  /** A filter that {@link #seekMatch} answers exactly. */
  interface Exact extends RunKeyFilter {
    @Override
    default Match testRun(Slice slice, Position position) {
      Position next = seekMatch(slice, position);
      return next != null && Arrays.equals(next.getKey(), position.getKey()) ? Match.YES : Match.NO;
    }
  }

  /** A filter that has no index. */
  record Unindexed() implements RunKeyFilter {
    @Override
    public Position seekMatch(Slice slice, Position position) {
      return position;
    }

    @Override
    public Match testRun(Slice slice, Position position) {
      return Match.UNKNOWN;
    }
  }

  /** A conjunction, as a leapfrog join. */
  record AllOf(List<RunKeyFilter> parts) implements RunKeyFilter {
    @Override
    public @Nullable Position seekMatch(Slice slice, Position position) {
      Position next = position;
      for (int index = 0; index < parts.size() && next != null; index++) {
        next = parts.get(index).seekMatch(slice, next);
      }
      return next;
    }

    @Override
    public Match testRun(Slice slice, Position position) {
      Match result = Match.YES;
      for (int index = 0; index < parts.size() && result != Match.NO; index++) {
        Match match = parts.get(index).testRun(slice, position);
        result = match == Match.YES ? result : match;
      }
      return result;
    }
  }

  /** A disjunction. */
  record AnyOf(List<RunKeyFilter> parts) implements RunKeyFilter {
    @Override
    public @Nullable Position seekMatch(Slice slice, Position position) {
      Position first = null;
      for (RunKeyFilter part : parts) {
        Position next = part.seekMatch(slice, position);
        if (next != null && (first == null || next.isBefore(first))) {
          first = next;
        }
      }
      return first;
    }

    @Override
    public Match testRun(Slice slice, Position position) {
      Match result = Match.NO;
      for (int index = 0; index < parts.size() && result != Match.YES; index++) {
        Match match = parts.get(index).testRun(slice, position);
        result = match == Match.NO ? result : match;
      }
      return result;
    }
  }

  /** A negation, which can skip nothing. */
  record Negation(RunKeyFilter operand) implements RunKeyFilter {
    @Override
    public Position seekMatch(Slice slice, Position position) {
      return position;
    }

    @Override
    public Match testRun(Slice slice, Position position) {
      return switch (operand.testRun(slice, position)) {
        case NO -> Match.YES;
        case UNKNOWN -> Match.UNKNOWN;
        case YES -> Match.NO;
      };
    }
  }

  /** A range of start times. A run key starts with its time, and equals no bound. */
  final class StartTimeRange implements Exact {
    private final byte[] start;
    private final byte[] end;

    StartTimeRange(TermRange range) {
      this.start = range.getStart().toByteArray();
      this.end = range.getEnd().toByteArray();
    }

    @Override
    public @Nullable Position seekMatch(Slice slice, Position position) {
      byte[] firstBound = position.isAscending() ? start : end;
      Position next = position.containsKey(firstBound) ? position.moveAfter(firstBound) : position;
      return next.containsKey(position.isAscending() ? end : start) ? next : null;
    }
  }
}
