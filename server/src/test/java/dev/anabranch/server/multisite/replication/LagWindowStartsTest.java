package dev.anabranch.server.multisite.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.replication.Activation;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LagWindowStartsTest {
  private static final int MAX_VERSION = 12;
  private static final int MAX_SEQUENCE = 20;

  @Test
  void limitIsTheLowestWatermarkOfAllLaterActivations() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      NavigableMap<Long, Activation> activations = createActivations(random);
      LagWindowStarts starts = new LagWindowStarts(activations);
      for (long version = 0; version <= MAX_VERSION + 1; version++) {
        long sequence = random.nextInt(MAX_SEQUENCE);
        long expected = sequence;
        for (Activation later : activations.tailMap(version, false).values()) {
          expected =
              Math.min(
                  expected,
                  Watermarks.getOrStart(later.getWatermarksList(), version).getSequence());
        }
        assertThat(starts.limitSequence(version, sequence))
            .as("seed %d, version %d", seed, version)
            .isEqualTo(expected);
      }
    }
  }

  private static NavigableMap<Long, Activation> createActivations(Random random) {
    NavigableMap<Long, Activation> activations = new TreeMap<>();
    for (int count = random.nextInt(6); count > 0; count--) {
      long version = 1L + random.nextInt(MAX_VERSION);
      Activation.Builder activation = Activation.newBuilder();
      for (long earlier = 1; earlier < version; earlier++) {
        if (random.nextInt(5) > 0) {
          activation
              .addWatermarksBuilder()
              .setFailoverVersion(earlier)
              .setSequence(random.nextInt(MAX_SEQUENCE));
        }
      }
      activations.put(version, activation.build());
    }
    return activations;
  }
}
