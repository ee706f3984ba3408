package dev.anabranch.cli.admin;

import dev.anabranch.cli.AddressOptions;
import dev.anabranch.cli.OutputOptions;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.AdminServiceGrpc.AdminServiceBlockingStub;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Function;
import picocli.CommandLine.Mixin;

/** The {@code --address} and {@code --json} options, and the call that they configure. */
final class AdminOptions {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  @Mixin private AddressOptions address;
  @Mixin private OutputOptions output;

  /** Runs {@code calls} on one channel. Each call that uses the stub must set its own deadline. */
  <T> T openStub(Function<AdminServiceBlockingStub, T> calls) {
    return address.callSite(channel -> calls.apply(AdminServiceGrpc.newBlockingStub(channel)));
  }

  /** Makes one call with the default timeout, and prints its result. */
  <T> void callAndPrint(
      Function<AdminServiceBlockingStub, T> call, BiConsumer<T, PrintWriter> textPrinter) {
    printResult(openStub(stub -> call.apply(stub.withDeadlineAfter(CALL_TIMEOUT))), textPrinter);
  }

  boolean isJson() {
    return output.isJson();
  }

  <T> void printResult(T result, BiConsumer<T, PrintWriter> textPrinter) {
    output.print(result, writer -> textPrinter.accept(result, writer));
  }
}
