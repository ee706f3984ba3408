package dev.anabranch.testkit.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.*;
import io.grpc.health.v1.*;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * The workload cold of bench, with a worker fleet at each site and clients that follow the active
 * site. Arguments: NAME COLD_COUNT WORKERS_PER_SITE OUTPUT_DIRECTORY SITE_ADDRESSES...
 * OUTPUT_DIRECTORY/rate holds two numbers: steps/s (-1 completes and checks every workflow), and the
 * count of short workflows.
 */
public final class ScaleLoad {
  static final int CHUNK_SIZE = Integer.getInteger("chunk", 50_000);
  static volatile boolean forcesMisses;
  static volatile double rate;
  static volatile int openTarget;
  static volatile int openCount;
  static volatile String stage = "start";
  static volatile List<ManagedChannel> activeChannels = List.of();
  static volatile List<String> activeAddresses = List.of();
  static final AtomicLongArray stepBuckets = new AtomicLongArray(600);
  static final AtomicLongArray callBuckets = new AtomicLongArray(600);
  static final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
  static final AtomicLong firstAckMillis = new AtomicLong();
  record SignalKey(int workflowIndex, long intendedMicros) {}
  /** The value is whether the signal's call was retried. */
  static final Map<SignalKey, Boolean> pendingSignals = new ConcurrentHashMap<>();
  static final AtomicLongArray retriedBuckets = new AtomicLongArray(600);
  static PrintWriter repeatLog;

  static void addCount(String name) { counters.computeIfAbsent(name, _ -> new LongAdder()).increment(); }

  static void recordLatency(AtomicLongArray buckets, long micros) {
    buckets.incrementAndGet((int) Math.min(599, Math.ceil(25 * Math.log(Math.max(1, micros)))));
  }

  static String takeBuckets(AtomicLongArray buckets) {
    StringJoiner text = new StringJoiner(",", "{", "}");
    for (int index = 0; index < buckets.length(); index++) {
      long count = buckets.getAndSet(index, 0);
      if (count > 0) text.add("\"" + index + "\":" + count);
    }
    return text.toString();
  }

  static void sleepMillis(long millis) { Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis)); }

  static void logLine(String text) { System.out.println(java.time.LocalTime.now().withNano(0) + " " + text); }

  static void startLoop(long intervalMillis, Callable<?> task) {
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        try { task.call(); } catch (Exception exception) { logLine(exception.toString()); }
        sleepMillis(intervalMillis - System.currentTimeMillis() % intervalMillis);
      }
    });
  }

  public static void main(String[] arguments) throws Exception {
    CompressorRegistry.getDefaultInstance().register(new PooledGzipCompressor());
    String name = arguments[0];
    int coldCount = Integer.parseInt(arguments[1]);
    int workersPerSite = Integer.parseInt(arguments[2]);
    Path outputDirectory = Path.of(arguments[3]);
    List<List<String>> sites = Arrays.stream(arguments).skip(4).map(text -> List.of(text.split(","))).toList();
    repeatLog = new PrintWriter(Files.newBufferedWriter(outputDirectory.resolve("repeats.txt")));
    NameResolverRegistry.getDefaultRegistry().register(new ListResolverProvider());
    startHealthChecks(sites.stream().flatMap(List::stream).toList());
    startLoop(200, () -> {
      String[] fields = Files.readString(outputDirectory.resolve("rate")).trim().split(" ");
      if (fields.length == 2) { rate = Double.parseDouble(fields[0]); openTarget = Integer.parseInt(fields[1]); }
      return null;
    });
    CacheMissCounter missCounter = new CacheMissCounter();
    SiteClient site = new SiteClient(sites.getFirst().getFirst(), "default", new ActiveSiteRouter(), new SingleWakeUpInterceptor(), missCounter);
    StepLedger ledger = new StepLedger(false);
    ScriptClient client = new ScriptClient(List.of(site), ledger, name);
    PrintWriter timeline = new PrintWriter(Files.newBufferedWriter(outputDirectory.resolve("timeline.jsonl")), true);
    startLoop(1000, () -> {
      StringBuilder counts = new StringBuilder();
      counters.forEach((key, value) -> { long count = value.sumThenReset(); if (count > 0) counts.append(",\"" + key + "\":" + count); });
      var cache = missCounter.takeSummary();
      var fields = BenchReport.WorkerCache.class.getRecordComponents();
      timeline.printf(Locale.ROOT, "{\"t\":%d,\"stage\":\"%s\",\"rate\":%.0f,\"open\":%d,\"pending\":%d,\"active\":%d,\"first_ack\":%d,\"cpu_ms\":%d,\"miss\":%.2f,\"events\":%.0f,\"step\":%s,\"retried\":%s,\"call\":%s,\"n\":{\"refused\":%d%s}}%n",
          Math.round(System.currentTimeMillis() / 1e3), stage, rate, openCount, pendingSignals.size(), activeChannels.size(), firstAckMillis.getAndSet(0),
          ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis(), fields[0].getAccessor().invoke(cache), fields[1].getAccessor().invoke(cache),
          takeBuckets(stepBuckets), takeBuckets(retriedBuckets), takeBuckets(callBuckets), client.takeRefusedCallCount(), counts);
      repeatLog.flush();
      return null;
    });
    while (activeChannels.isEmpty()) sleepMillis(200);

    List<String> targets = new ArrayList<>();
    int firstNode = Math.floorMod(name.hashCode(), 1000);
    for (List<String> nodes : sites) {
      for (int index = 0; index < workersPerSite; index++) {
        StringJoiner target = new StringJoiner(",", "list:///", "");
        int stride = 1 + index / nodes.size() % Math.max(1, nodes.size() - 1);
        for (int offset = 0; offset < 2; offset++) target.add(nodes.get((firstNode + index + offset * stride) % nodes.size()));
        targets.add(target.toString());
      }
    }
    new WorkerFleet(targets, targets.size(), site, ledger, missCounter, new BenchWorker.Settings(name, 2, 200, true));
    logLine("started " + targets.size() + " workers");

    Thread openCreator = Thread.ofPlatform().start(() -> {
      List<SiteClient> clients = connectToActiveNodes();
      while (openCount < openTarget) {
        try {
          new OpenWorkflows(clients, name + "-open" + openCount / CHUNK_SIZE, CHUNK_SIZE).createWorkflows();
        } catch (IOException | RuntimeException exception) { client.recordFailure("create: " + exception); }
        openCount += CHUNK_SIZE;
      }
      clients.forEach(SiteClient::close);
      logLine("created " + openCount + " short workflows");
    });
    stage = "prepare";
    SignalWorkload workload = SignalWorkload.createCold(client, coldCount, 150);
    workload.prepareState();
    logLine("prepared " + coldCount + " workflows");
    forcesMisses = true;
    stage = "load";
    Semaphore permits = new Semaphore(20_000);
    ExecutorService operations = Executors.newVirtualThreadPerTaskExecutor();
    double dueMicros = StepLedger.getWallTimeMicros();
    for (double current; (current = rate) >= 0; ) {
      if (current == 0) { sleepMillis(50); dueMicros = StepLedger.getWallTimeMicros(); continue; }
      long intendedMicros = (long) dueMicros;
      long remainingMicros = intendedMicros - StepLedger.getWallTimeMicros();
      if (remainingMicros > 0) { LockSupport.parkNanos(remainingMicros * 1000); continue; }
      dueMicros += 1e6 / current;
      if (!permits.tryAcquire()) { client.recordRefusal(); continue; }
      operations.execute(() -> { client.runRecordingFailure(() -> workload.runOperation(intendedMicros)); permits.release(); });
    }
    stage = "check";
    while (!permits.tryAcquire(20_000, 10, TimeUnit.SECONDS)) logLine("operations in progress: " + (20_000 - permits.availablePermits()));
    openCreator.join();
    logLine("signals without a step: " + pendingSignals.size());
    List<SiteClient> clients = connectToActiveNodes();
    for (int chunk = 0; chunk < openCount / CHUNK_SIZE; chunk++) {
      try {
        new OpenWorkflows(clients, name + "-open" + chunk, CHUNK_SIZE).checkWorkflows(client::recordFailure);
      } catch (IOException | RuntimeException exception) { client.recordFailure("check: " + exception); }
    }
    logLine("checked " + openCount + " short workflows");
    workload.checkRemainingResults();
    sleepMillis(1500);
    logLine("DONE steps=" + ledger.getStepCount() + " repeated=" + ledger.getRepeatedStepCount() + " repeatedSaved=" + ledger.getRepeatedSavedStepCount()
        + " untracked=" + ledger.getUntrackedStepCount() + " signalsWithoutStep=" + pendingSignals.size() + " failures=" + client.getFailures());
    System.exit(0);
  }

  static List<SiteClient> connectToActiveNodes() {
    return activeAddresses.stream().map(address -> new SiteClient(address, "default")).toList();
  }

  /** Checks each node every 500 ms, and removes it after two failures, like the example HAProxy configuration. */
  static void startHealthChecks(List<String> addresses) {
    List<ManagedChannel> channels = addresses.stream().map(address -> Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).maxInboundMessageSize(1 << 27).directExecutor().build()).toList();
    AtomicIntegerArray credits = new AtomicIntegerArray(channels.size());
    var request = HealthCheckRequest.newBuilder().setService("active/default").build();
    for (int node = 0; node < channels.size(); node++) {
      int index = node;
      Thread.startVirtualThread(() -> {
        while (true) {
          boolean isServing = false;
          try {
            isServing = HealthGrpc.newBlockingStub(channels.get(index)).withDeadlineAfter(2, TimeUnit.SECONDS).check(request).getStatus() == HealthCheckResponse.ServingStatus.SERVING;
          } catch (StatusRuntimeException _) { channels.get(index).resetConnectBackoff(); }
          int credit = isServing ? 2 : Math.max(0, credits.get(index) - 1);
          if ((credits.getAndSet(index, credit) > 0) != (credit > 0)) {
            synchronized (credits) {
              var indexes = java.util.stream.IntStream.range(0, channels.size()).filter(other -> credits.get(other) > 0).boxed().toList();
              activeAddresses = indexes.stream().map(addresses::get).toList();
              activeChannels = indexes.stream().map(channels::get).toList();
            }
          }
          sleepMillis(credit == 1 ? 100 : 500);
        }
      });
    }
  }

  static final class ActiveSiteRouter implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      List<ManagedChannel> channels;
      while ((channels = activeChannels).isEmpty()) sleepMillis(200);
      return channels.get(ThreadLocalRandom.current().nextInt(channels.size())).newCall(method, options);
    }
  }

  /** Resolves list:///A,B to both addresses, like a DNS name with several records. */
  static final class ListResolverProvider extends NameResolverProvider {
    @Override protected boolean isAvailable() { return true; }
    @Override protected int priority() { return 1; }
    @Override public String getDefaultScheme() { return "list"; }
    @Override
    public NameResolver newNameResolver(URI uri, NameResolver.Args arguments) {
      if (!"list".equals(uri.getScheme())) return null;
      List<EquivalentAddressGroup> groups = Arrays.stream(uri.getPath().substring(1).split(",")).map(text -> text.split(":"))
          .map(parts -> new EquivalentAddressGroup(new InetSocketAddress(parts[0], Integer.parseInt(parts[1])))).toList();
      return new NameResolver() {
        @Override public String getServiceAuthority() { return "site"; }
        @Override public void shutdown() {}
        @Override public void start(Listener2 listener) { listener.onResult(ResolutionResult.newBuilder().setAddressesOrError(StatusOr.fromValue(groups)).build()); }
      };
    }
  }
}
