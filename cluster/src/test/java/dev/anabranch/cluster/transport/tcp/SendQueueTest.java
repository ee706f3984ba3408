package dev.anabranch.cluster.transport.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class SendQueueTest {
  private final SendQueue queue = new SendQueue();

  @Test
  void queueThatIsFullOfLargeFramesAcceptsBoundedNumberOfSmallFrames() {
    assertThat(offerUntilRefused(2 << 20)).isEqualTo(16);
    assertThat(offerUntilRefused(64 << 10)).isEqualTo(256);
    assertThat(offerUntilRefused(4 << 10)).isBetween(1000, 1024);
  }

  private int offerUntilRefused(int frameBytes) {
    ByteString frame = ByteString.copyFrom(new byte[frameBytes]);
    int frameCount = 0;
    while (queue.offerFrame(frame)) {
      frameCount++;
    }
    return frameCount;
  }
}
