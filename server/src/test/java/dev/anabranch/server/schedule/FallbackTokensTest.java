package dev.anabranch.server.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.server.frontend.ManualClock;
import dev.anabranch.server.store.WorkflowKey;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class FallbackTokensTest {
  private static final WorkflowKey SCHEDULE = new WorkflowKey("namespace", "nightly");
  private static final ByteString TOKEN = ByteString.copyFromUtf8("outdated");
  private static final SocketAddress EDITOR = InetSocketAddress.createUnresolved("editor", 1);
  private static final SocketAddress DASHBOARD = InetSocketAddress.createUnresolved("dashboard", 1);

  private final ManualClock clock = new ManualClock();
  private final FallbackTokens tokens = new FallbackTokens(clock);

  @Test
  void currentDescriptionExemptsOnlyItsOwnConnection() {
    tokens.putToken(SCHEDULE, TOKEN);

    tokens.exemptClient(SCHEDULE, DASHBOARD);

    assertThat(tokens.getToken(SCHEDULE, DASHBOARD)).isEmpty();
    assertThat(tokens.getToken(SCHEDULE, EDITOR)).isEqualTo(TOKEN);
  }

  @Test
  void tokenExpires() {
    tokens.putToken(SCHEDULE, TOKEN);

    clock.advanceTime(Duration.ofMinutes(16));

    assertThat(tokens.getToken(SCHEDULE, EDITOR)).isEmpty();
  }
}
