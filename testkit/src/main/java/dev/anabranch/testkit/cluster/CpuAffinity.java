package dev.anabranch.testkit.cluster;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Confines processes to cores, with the {@code taskset} program of Linux. */
public final class CpuAffinity {
  private CpuAffinity() {}

  /** Returns the cores on which this process may run. */
  public static List<Integer> listAllowedCores() throws IOException {
    String output =
        Subprocesses.runCommand(new ProcessBuilder("taskset", "--pid", getPid())).strip();
    BigInteger mask = new BigInteger(output.substring(output.lastIndexOf(' ') + 1), 16);
    return IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList();
  }

  /** Keeps this process, and by default the processes that it starts, off {@code cores}. */
  public static void excludeCores(List<Integer> cores) throws IOException {
    List<Integer> remainingCores = new ArrayList<>(listAllowedCores());
    remainingCores.removeAll(cores);
    Subprocesses.runCommand(
        new ProcessBuilder(
            "taskset",
            "--all-tasks",
            "--cpu-list",
            "--pid",
            Joiner.on(',').join(remainingCores),
            getPid()));
  }

  /** Returns the words that confine the command after them, or none if {@code cores} is empty. */
  static List<String> getCommandPrefix(List<Integer> cores) {
    return cores.isEmpty()
        ? List.of()
        : List.of("taskset", "--cpu-list", Joiner.on(',').join(cores));
  }

  private static String getPid() {
    return Long.toString(ProcessHandle.current().pid());
  }
}
