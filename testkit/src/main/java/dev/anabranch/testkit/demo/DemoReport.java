package dev.anabranch.testkit.demo;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.anabranch.protocol.reconciliation.DescribeBranchesResponse;
import dev.anabranch.testkit.client.RollbackTotals;
import java.util.List;

/**
 * What the demo measured.
 *
 * @param takeoverSeconds from the kill until the new site had accepted a signal
 * @param strandedEventCount the events that only the killed site had
 * @param rollbacks the killed site's rollback records, after its return
 * @param repeatedStepCount the requests that reached a partner with a known idempotency key
 * @param paymentCount the steps with multi-site durability
 * @param canceledShipmentCount the further shipments that were canceled and not charged
 * @param failures the checks that failed
 */
public record DemoReport(
    int shipmentCount,
    int signalCount,
    String newActiveSite,
    double takeoverSeconds,
    long strandedEventCount,
    RollbackTotals rollbacks,
    int stepCount,
    int repeatedStepCount,
    int paymentCount,
    int repeatedPaymentCount,
    int canceledShipmentCount,
    String forkedWorkflowId,
    @JsonIgnore DescribeBranchesResponse forkedHistory,
    List<String> failures) {}
