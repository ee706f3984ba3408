package dev.anabranch.simulator.worker;

import com.google.common.base.Splitter;
import dev.anabranch.simulator.client.TextPayloads;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The workflow code of a simulation. A workflow's input is a position in one of its scripts. */
public final class ScriptRegistry {
  private final List<List<Step>> scripts = new ArrayList<>();

  /** Returns the input that makes a workflow run {@code steps}. */
  public Payloads registerScript(List<Step> steps) {
    if (!scripts.contains(steps)) {
      scripts.add(List.copyOf(steps));
    }
    return new Position(scripts.indexOf(steps), 0).encodeInput();
  }

  /** Returns the name of the signal that a run with {@code history} needs in order to continue. */
  public @Nullable String findAwaitedSignal(String workflowId, List<HistoryEvent> history) {
    ScriptedRun run = new ScriptedRun(this, workflowId);
    history.forEach(run::applyEvent);
    return run.findAwaitedSignal();
  }

  @Nullable Step findStep(Position position) {
    List<Step> steps = scripts.get(position.scriptIndex());
    return position.stepIndex() < steps.size() ? steps.get(position.stepIndex()) : null;
  }

  record Position(int scriptIndex, int stepIndex) {
    /** Parses the first two fields of a workflow's or activity's input. */
    static Position decodeInput(Payloads input) {
      List<String> fields = Splitter.on(':').splitToList(TextPayloads.decodeText(input));
      return new Position(Integer.parseInt(fields.get(0)), Integer.parseInt(fields.get(1)));
    }

    Payloads encodeInput() {
      return TextPayloads.encodeText(formatPosition());
    }

    String formatPosition() {
      return scriptIndex + ":" + stepIndex;
    }

    Position getNext() {
      return new Position(scriptIndex, stepIndex + 1);
    }
  }
}
