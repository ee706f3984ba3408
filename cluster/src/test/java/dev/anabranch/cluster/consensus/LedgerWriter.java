package dev.anabranch.cluster.consensus;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Extends a ledger during one session, at random times and without waiting for commits. */
final class LedgerWriter {
  private static final int READ_PERIOD = 5;

  private final Ledger ledger;
  private final NodeId node;
  private final LeaderSession session;
  private Ledger.Link head;
  private long acknowledgedSequence;

  LedgerWriter(Ledger ledger, NodeId node, LeaderSession session) {
    this.ledger = ledger;
    this.node = node;
    this.session = session;
  }

  void start() {
    ledger.recordSession(session.getEpoch());
    handleResult(
        session.read(ledger::verifyState),
        link -> {
          head = link;
          acknowledgedSequence = link.sequence();
          verifyLinearizableRead();
          runOperation();
        });
  }

  private void runOperation() {
    if (ledger.isWriting() && ledger.getRandom().nextInt(READ_PERIOD) == 0) {
      verifyLinearizableRead();
      if (ledger.hasPages() && head.sequence() % READ_PERIOD == 0) {
        handleResult(session.read(ledger::verifyHotPages), _ -> {});
      }
    } else if (ledger.isWriting()) {
      writeLink();
    }
    session.getLoop().schedule(ledger.drawWriteDelay(), this::runOperation);
  }

  private void writeLink() {
    Ledger.Link link = ledger.appendLink(head, session);
    head = link;
    long startNanos = ledger.getScheduler().getNowNanos();
    handleResult(
        session.awaitCommit(),
        _ -> {
          ledger.verifyProperty(
              link.sequence() == ++acknowledgedSequence, "commits completed out of order");
          ledger.recordAcknowledgement(node, link, startNanos);
        });
  }

  private void verifyLinearizableRead() {
    long committedSequence = ledger.getCommittedSequence();
    long localSequence = head.sequence();
    handleResult(
        session.confirmLeadership(),
        _ ->
            ledger.verifyProperty(
                localSequence >= committedSequence,
                "%s confirmed sequence %d after %d had committed"
                    .formatted(node, localSequence, committedSequence)));
  }

  private <T> void handleResult(CompletableFuture<T> future, Consumer<T> handler) {
    Futures.handleOutcome(
        future,
        (result, failure) -> {
          ledger.verifyProperty(session.getLoop().isCurrent(), "a future completed off the loop");
          if (failure == null) {
            handler.accept(result);
          } else if (session.isOpen()
              || ApiException.fromFailure(failure).getCode() != Code.UNAVAILABLE) {
            ledger.getScheduler().reportFailure("unexpected failure on " + node, failure);
          }
        });
  }
}
