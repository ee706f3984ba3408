package dev.anabranch.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.environment.VirtualProcess;
import io.temporal.api.errordetails.v1.NotFoundFailure;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PeerTransportTest {
  private static final NodeId CALLER = new NodeId("east", "caller");
  private static final NodeId SERVER = new NodeId("east", "server");
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final StringValue REQUEST = StringValue.of("request");
  private static final PeerMethod<StringValue, StringValue> METHOD =
      new PeerMethod<>("test.Call", TrafficClass.DATA, StringValue.parser(), StringValue.parser());

  private final VirtualEnvironment environment = new VirtualEnvironment(1);
  private final Scheduler scheduler = environment.getScheduler();
  private final PeerTransport caller = startTransport(CALLER);
  private final PeerTransport server = startTransport(SERVER);

  @Test
  void returnsTheResponseOfARemoteHandler() {
    server.register(
        METHOD,
        (source, request) ->
            CompletableFuture.completedFuture(StringValue.of(source + " " + request.getValue())));

    assertThat(callServer(caller).getValue()).isEqualTo("east/caller request");
  }

  @Test
  void passesALocalCallWithoutSerialization() {
    server.register(METHOD, (_, request) -> CompletableFuture.completedFuture(request));

    assertThat(callServer(server)).isSameAs(REQUEST);
  }

  @Test
  void preservesTheStatusOfAFailure() {
    ApiException failure =
        new ApiException(Code.NOT_FOUND, "no run", NotFoundFailure.getDefaultInstance());
    server.register(
        METHOD,
        (_, _) -> {
          throw failure;
        });

    assertThat(getFailure(caller.call(SERVER, METHOD, REQUEST, TIMEOUT)).getStatus())
        .isEqualTo(failure.getStatus());
  }

  @Test
  void expiresEachCallAtItsOwnDeadline() {
    server.register(METHOD, (_, _) -> new CompletableFuture<>());
    CompletableFuture<StringValue> longCall =
        caller.call(SERVER, METHOD, REQUEST, TIMEOUT.multipliedBy(2));

    assertThat(getFailure(caller.call(SERVER, METHOD, REQUEST, TIMEOUT)))
        .hasMessageEndingWith("timeout");
    assertThat(longCall).isNotDone();
    assertThat(UndeliveredRequests.isUndelivered(getFailure(longCall))).isFalse();
  }

  @Test
  void failsPendingCallsWhenThePeerDies() {
    server.register(METHOD, (_, _) -> new CompletableFuture<>());
    CompletableFuture<StringValue> call = caller.call(SERVER, METHOD, REQUEST, Duration.ofHours(1));
    scheduler.runFor(Duration.ofSeconds(1));

    environment.getMachine(SERVER).killProcess();

    assertThat(getFailure(call)).hasMessageEndingWith("connection lost");
  }

  @Test
  void refusesAnUnknownMethod() {
    assertThat(getFailure(caller.call(SERVER, METHOD, REQUEST, TIMEOUT)).getCode())
        .isEqualTo(Code.UNIMPLEMENTED);
  }

  @Test
  void servesCallsAfterMutatedFrames() {
    server.register(METHOD, (_, request) -> CompletableFuture.completedFuture(request));
    byte[] validFrame = captureRequestFrame();
    Random random = new Random(1);
    for (int index = 0; index < 5_000; index++) {
      byte[] frame = Arrays.copyOf(validFrame, 1 + random.nextInt(validFrame.length + 4));
      frame[random.nextInt(frame.length)] = (byte) random.nextInt(random.nextBoolean() ? 4 : 256);
      caller.getNetwork().send(SERVER, TrafficClass.DATA, 0, ByteString.copyFrom(frame));
    }
    scheduler.runFor(TIMEOUT);

    assertThat(callServer(caller)).isEqualTo(REQUEST);
  }

  private byte[] captureRequestFrame() {
    NodeId recorder = new NodeId("east", "recorder");
    CompletableFuture<ByteString> frame = new CompletableFuture<>();
    environment
        .getMachine(recorder)
        .startProcess()
        .getPeerNetwork()
        .start(
            new PeerNetwork.Receiver() {
              @Override
              public void receiveFrame(
                  NodeId source, TrafficClass trafficClass, int stripeIndex, ByteString received) {
                frame.complete(received);
              }

              @Override
              public void handleDisconnect(NodeId peer, TrafficClass trafficClass) {}
            });
    Futures.logUnexpectedFailure(caller.call(recorder, METHOD, REQUEST, TIMEOUT));
    return scheduler.awaitResult(frame).toByteArray();
  }

  private PeerTransport startTransport(NodeId node) {
    VirtualProcess process = environment.getMachine(node).startProcess();
    PeerTransport transport = new PeerTransport(node, process, process.getPeerNetwork());
    transport.start();
    return transport;
  }

  private StringValue callServer(Transport source) {
    return scheduler.awaitResult(source.call(SERVER, METHOD, REQUEST, TIMEOUT));
  }

  private ApiException getFailure(CompletableFuture<StringValue> call) {
    return (ApiException) scheduler.awaitResult(call.handle((_, failure) -> failure));
  }
}
