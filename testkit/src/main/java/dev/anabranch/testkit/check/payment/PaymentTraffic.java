package dev.anabranch.testkit.check.payment;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.testkit.check.CheckRun;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** Sends payments from several threads while an action runs. */
public final class PaymentTraffic {
  public static final int OPEN_ACCOUNT_COUNT = 20;

  private static final int SENDER_COUNT = 4;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(150);
  private static final int PAYMENTS_PER_NEW_ACCOUNT = 5;

  private PaymentTraffic() {}

  public static void runWithPayments(
      PaymentClient payments, RandomGenerator random, CheckRun.Action action) throws IOException {
    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> traffic = new ArrayList<>();
      for (int index = 0; index < SENDER_COUNT; index++) {
        RandomGenerator senderRandom = new SplittableRandom(random.nextLong());
        traffic.add(senders.submit(() -> sendPayments(payments, senderRandom, isStopped)));
      }
      try {
        action.run();
      } finally {
        isStopped.set(true);
      }
      for (Future<?> sender : traffic) {
        Futures.getChecked(sender, IOException.class);
      }
    }
  }

  /** Uses a moving range of accounts, so that failovers also strand starts. */
  private static void sendPayments(
      PaymentClient payments, RandomGenerator random, AtomicBoolean isStopped) {
    for (int sentCount = 0; !isStopped.get(); sentCount++) {
      payments.sendPayment(
          sentCount / PAYMENTS_PER_NEW_ACCOUNT + random.nextInt(OPEN_ACCOUNT_COUNT));
      Uninterruptibles.sleepUninterruptibly(SEND_INTERVAL);
    }
  }
}
