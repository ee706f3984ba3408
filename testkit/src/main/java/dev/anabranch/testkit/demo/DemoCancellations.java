package dev.anabranch.testkit.demo;

import dev.anabranch.testkit.client.ProgressLog;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.StatusRuntimeException;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Two shipments that their customers cancel. The first cancellation is acknowledged before the site
 * dies. The second is sent while no other site can store it, so it must not be acknowledged.
 */
final class DemoCancellations {
  private static final Duration HELD_CALL_TIMEOUT = Duration.ofSeconds(1);

  private final DemoShipment confirmedShipment;
  private final DemoShipment repeatedShipment;
  private final ProgressLog log;
  private final List<String> failures;

  DemoCancellations(int firstIndex, ProgressLog log, List<String> failures) {
    confirmedShipment = new DemoShipment(firstIndex);
    repeatedShipment = new DemoShipment(firstIndex + 1);
    this.log = log;
    this.failures = failures;
  }

  List<DemoShipment> getShipments() {
    return List.of(confirmedShipment, repeatedShipment);
  }

  void cancelBeforeHold(SiteClient site) {
    confirmedShipment.cancel(site);
    log.printLine(
        "Canceled %s; the answer came once a second site had stored that",
        confirmedShipment.getWorkflowId());
  }

  void cancelDuringHold(SiteClient site) {
    String workflowId = repeatedShipment.getWorkflowId();
    var request =
        RequestCancelWorkflowExecutionRequest.newBuilder().setNamespace(site.getNamespace());
    request.getWorkflowExecutionBuilder().setWorkflowId(workflowId);
    try {
      site.getWorkflowService()
          .withDeadlineAfter(HELD_CALL_TIMEOUT)
          .requestCancelWorkflowExecution(request.build());
      failures.add(
          "the cancellation of " + workflowId + " was acknowledged while replication was held");
    } catch (StatusRuntimeException failure) {
      log.printLine(
          "Canceling %s gets %s, because that could still roll back",
          workflowId, failure.getStatus().getCode());
    }
  }

  /** Call it while the site that received the cancellations is down. */
  void checkAfterTakeover(String siteName, SiteClient site) {
    String workflowId = confirmedShipment.getWorkflowId();
    if (hasEvent(
        site, confirmedShipment, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)) {
      log.printLine("The cancellation of %s has survived: %s has it", workflowId, siteName);
    } else {
      failures.add(siteName + " lacks the acknowledged cancellation of " + workflowId);
    }
    log.printLine("Canceling %s again at %s", repeatedShipment.getWorkflowId(), siteName);
    repeatedShipment.cancel(site);
  }

  /** Returns how many shipments ended as canceled without a charge. Each other one is a failure. */
  int countCanceledShipments(SiteClient site, Set<String> idempotencyKeys) {
    int canceledCount = 0;
    for (DemoShipment shipment : getShipments()) {
      if (hasEvent(site, shipment, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED)
          && !idempotencyKeys.contains("capture/hold/" + shipment.getWorkflowId())) {
        canceledCount++;
      } else {
        failures.add(shipment.getWorkflowId() + " has continued after its cancellation");
      }
    }
    return canceledCount;
  }

  private static boolean hasEvent(SiteClient site, DemoShipment shipment, EventType type) {
    return site.readHistory(shipment.getWorkflowId(), "").stream()
        .anyMatch(event -> event.getEventType() == type);
  }
}
