package dev.anabranch.cluster.runtime;
import java.nio.file.*;
final class ThreadedTuning {
  static volatile int minBatch = 256, dataMicros = 1000, clientMicros = 1000, wake = 0;
  static {
    String f = System.getProperty("tune");
    if (f != null) Thread.ofPlatform().daemon().start(() -> {
      while (true) try {
        Thread.sleep(100);
        String[] v = Files.readString(Path.of(f)).trim().split(",");
        minBatch = Integer.parseInt(v[0]); dataMicros = Integer.parseInt(v[1]); clientMicros = Integer.parseInt(v[2]); wake = Integer.parseInt(v[3]);
      } catch (Exception e) {}
    });
  }
}
