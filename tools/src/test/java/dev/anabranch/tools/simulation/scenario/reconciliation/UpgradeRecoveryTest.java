package dev.anabranch.tools.simulation.scenario.reconciliation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.environment.Route;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The network hides from west what release 0.1.0 at the other sites would not provide. */
class UpgradeRecoveryTest extends ThreeSiteFixture {
  /** Follows the first byte of a request's frame. */
  static final ByteString FENCE_METHOD_ID = encodeMethodId("replication.fence-versions");

  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);

  UpgradeRecoveryTest() {
    super(OPTIONS, FormatVersions.VERSION_1);
    west.upgradeFormat();
    scenario.runFor(SETTLING_TIME);
    startReplicated(AWAIT_RELEASE);

    scenario
        .getNetwork()
        .rewriteFrames(
            Route.matchSite("west"),
            frame -> replaceBytes(frame, FENCE_METHOD_ID, ByteString.copyFromUtf8("none")));
  }

  @Test
  void wipedSiteServesNoReadUntilItHasCaughtUpAlthoughNoLeaderTellsItTo() {
    String signal = sendSignal(east, "shown");
    scenario.awaitReplication();
    scenario
        .getNetwork()
        .rewriteFrames(
            Route.matchSite("west"),
            frame ->
                replaceBytes(frame, encodeReplacementKey("west"), encodeReplacementKey("none")));
    NetworkFault hold =
        scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("west")));

    wipeWest();

    assertThat(west.getClient().describeNamespace().getNamespace().getReplacementIncarnationsMap())
        .containsOnlyKeys("none");
    SiteRestartCasesTest.assertReadsAreRefused(west.getClient());
    hold.heal();
    assertThat(getSignals(west)).containsExactly(signal);
  }

  @Test
  void wipedSiteCatchesUpFromAnActiveSiteWithoutFences() {
    String signal = sendSignal(east, "shown");

    wipeWest();

    assertThat(west.getClient().describeNamespace().getRecoveringPartitionCount()).isZero();
    assertThat(getSignals(west)).containsExactly(signal);
  }

  @Test
  void activationWaitsForTheEntriesOfASiteWithoutFences() {
    List<NetworkFault> holds = List.of(holdReplication(east, west), holdReplication(central, west));
    String confirmed = sendSignal(east, "confirmed");
    scenario.awaitReplication(List.of("east", "central"));
    scenario
        .getNetwork()
        .cutRoutes(Route.matchSite("west").and(Route.matchClass(TrafficClass.DATA)));

    central
        .getClient()
        .call(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("west", /* isForced= */ true));
    scenario.runFor(SETTLING_TIME);

    assertThat(west.getClient().describeNamespace().getWritablePartitionCount()).isZero();
    holds.forEach(NetworkFault::heal);
    west.getClient().awaitActive();
    assertThat(getSignals(west)).containsExactly(confirmed);
  }

  /** West stands for 0.1.0 here: nothing delays its version, and it does not await the entries. */
  @Test
  @ExpectedToFail(
      value = "Release 0.1.0 decides a failover and activates it without the confirmed history",
      withExceptions = AssertionError.class)
  void failoverThatOnlyTheEarlierReleaseDecidesKeepsConfirmedHistory() {
    scenario.expectLossOfConfirmedHistory();
    ByteString namespaceId = west.getClient().describeNamespace().getNamespace().getIdBytes();
    ByteString unknownId = ByteString.copyFromUtf8("0".repeat(namespaceId.size()));
    ByteString shipMethodId = encodeMethodId("replication.ship");
    scenario
        .getNetwork()
        .rewriteFrames(
            Route.matchOneWay("west", "central").and(Route.matchReplication()),
            frame -> replaceBytes(frame, namespaceId, unknownId));
    scenario
        .getNetwork()
        .dropMatchingFrames(
            Route.matchSite("west"), frame -> frame.substring(1).startsWith(shipMethodId));
    String confirmed = sendSignal(east, "confirmed");
    scenario.awaitReplication(List.of("east", "central"));
    east.killNodes();
    scenario.runFor(SETTLING_TIME);

    west.getClient().failOverByForce();

    assertThat(getSignals(west)).containsExactly(confirmed);
  }

  static ByteString encodeMethodId(String methodName) {
    return ByteString.copyFrom(
        Ints.toByteArray(Hashing.murmur3_32_fixed().hashString(methodName, UTF_8).asInt()));
  }

  private void wipeWest() {
    west.killNodes();
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();
    scenario.runFor(SETTLING_TIME);
  }

  /** Returns an entry of {@code replacement_incarnations} without its value. */
  private static ByteString encodeReplacementKey(String site) {
    ByteString entry =
        NamespaceRecord.newBuilder().putReplacementIncarnations(site, 1).build().toByteString();
    return entry.substring(0, entry.size() - Long.BYTES);
  }

  private static ByteString replaceBytes(
      ByteString frame, ByteString pattern, ByteString replacement) {
    return ByteString.copyFrom(
        frame
            .toString(ISO_8859_1)
            .replace(pattern.toString(ISO_8859_1), replacement.toString(ISO_8859_1)),
        ISO_8859_1);
  }
}
