package dev.anabranch.cluster.runtime;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import java.nio.file.Files;
import java.nio.file.Path;

/** Switches of an experiment, read from a file. */
public final class Tuning {
  public static volatile int window;
  public static volatile int broadcast;
  public static volatile int piggyback;
  public static volatile int holdSync;
  public static volatile int deferMillis;
  public static volatile int delayAcks;
  public static volatile int holdMillis = 10;
  public static volatile int cycleMicros;

  static {
    String file = System.getenv("TUNING_FILE");
    if (file != null) {
      Thread.ofPlatform().daemon().start(() -> {
        while (true) {
          try {
            Thread.sleep(300);
            String[] v = Files.readString(Path.of(file)).trim().split(",");
            window = Integer.parseInt(v[0]);
            piggyback = Integer.parseInt(v[1]);
            holdSync = Integer.parseInt(v[2]);
            deferMillis = Integer.parseInt(v[3]);
            delayAcks = Integer.parseInt(v[4]);
            holdMillis = Integer.parseInt(v[5]);
            cycleMicros = Integer.parseInt(v[6]);
            broadcast = Integer.parseInt(v[7]);
          } catch (Exception e) {
            // Keeps the previous values.
          }
        }
      });
    }
  }

  public static void delayAck(Channel channel, int mask) {
    if ((delayAcks & mask) != 0 && channel.isActive()) {
      channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
    }
  }
}
