package dev.anabranch.testkit.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** TCP ports on the loopback address. */
public final class Ports {
  /** Below the ephemeral ports, so that no outgoing connection takes a stopped node's port. */
  private static final int AUTOMATIC_RANGE_END = 32_700;

  private static final int AUTOMATIC_RANGE_START = 29_000;
  private static final int RANGE_ALIGNMENT = 50;
  private static final int MAX_ATTEMPTS = 100;

  private Ports() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static int findFreeRange(int portCount) throws IOException {
    int startCount = (AUTOMATIC_RANGE_END - AUTOMATIC_RANGE_START - portCount) / RANGE_ALIGNMENT;
    for (int attempt = 0; attempt < MAX_ATTEMPTS && startCount > 0; attempt++) {
      int firstPort =
          AUTOMATIC_RANGE_START + RANGE_ALIGNMENT * ThreadLocalRandom.current().nextInt(startCount);
      if (IntStream.range(firstPort, firstPort + portCount).allMatch(Ports::isFree)) {
        return firstPort;
      }
    }
    throw new IOException("found no " + portCount + " consecutive free ports; set a base port");
  }

  public static String formatAddress(int port) {
    return "127.0.0.1:" + port;
  }

  static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
