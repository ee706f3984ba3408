package dev.anabranch.testkit.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** TCP ports on the loopback address. */
public final class Ports {
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int MAX_AUTOMATIC_PORT = 32_700;
  private static final int AUTOMATIC_PORT_COUNT = 3_700;

  /**
   * An index from 0 to 3 that limits a process to its own ports. Test JVMs that run together need
   * it, because the port of a stopped node looks free.
   */
  private static final String SLICE_PROPERTY = "anabranch.portSlice";

  private static final int SLICE_PORT_COUNT = 900;
  private static final int MIN_UNPRIVILEGED_PORT = 1_024;
  private static final int RANGE_ALIGNMENT = 50;
  private static final int MAX_ATTEMPTS = 100;

  private Ports() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static int findFreeRange(int portCount) throws IOException {
    String sliceIndex = System.getProperty(SLICE_PROPERTY);
    int rangeSize = sliceIndex == null ? AUTOMATIC_PORT_COUNT : SLICE_PORT_COUNT;
    int rangeStart =
        getAutomaticRangeEnd()
            - AUTOMATIC_PORT_COUNT
            + (sliceIndex == null ? 0 : Integer.parseInt(sliceIndex) * SLICE_PORT_COUNT);
    int startCount = (rangeSize - portCount) / RANGE_ALIGNMENT;
    for (int attempt = 0; attempt < MAX_ATTEMPTS && startCount > 0; attempt++) {
      int firstPort =
          rangeStart + RANGE_ALIGNMENT * ThreadLocalRandom.current().nextInt(startCount);
      if (IntStream.range(firstPort, firstPort + portCount).allMatch(Ports::isFree)) {
        return firstPort;
      }
    }
    throw new IOException("found no " + portCount + " consecutive free ports; set a base port");
  }

  public static String formatAddress(int port) {
    return "127.0.0.1:" + port;
  }

  /** Stays below the ephemeral ports, so that no outgoing connection takes a node's port. */
  private static int getAutomaticRangeEnd() throws IOException {
    if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
      return MAX_AUTOMATIC_PORT;
    }
    try (Scanner range = new Scanner(Files.newBufferedReader(EPHEMERAL_RANGE_FILE))) {
      return Math.clamp(
          range.nextInt(), MIN_UNPRIVILEGED_PORT + AUTOMATIC_PORT_COUNT, MAX_AUTOMATIC_PORT);
    }
  }

  static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
