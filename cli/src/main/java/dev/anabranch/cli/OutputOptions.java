package dev.anabranch.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.util.JsonFormat;
import dev.anabranch.protocol.TimeRanges;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} mixin of every command that prints a result. */
public final class OutputOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  private boolean json;

  public boolean isJson() {
    return json;
  }

  /**
   * Prints a result to standard output.
   *
   * @param result a protobuf message, or a record, list or map that Jackson can serialize
   * @param textPrinter prints the same result when {@code --json} is absent
   */
  public void print(Object result, Consumer<PrintWriter> textPrinter) {
    PrintWriter output = command.commandLine().getOut();
    if (json) {
      output.println(formatJson(result));
    } else {
      textPrinter.accept(output);
    }
    output.flush();
  }

  /** Prints a progress line: to standard error with {@code --json}, else to standard output. */
  public void printProgress(String line) {
    PrintWriter output = json ? command.commandLine().getErr() : command.commandLine().getOut();
    output.println(line);
    output.flush();
  }

  private static String formatJson(Object result) {
    try {
      return result instanceof MessageOrBuilder message
          ? JsonFormat.printer()
              .includingDefaultValueFields()
              .omittingInsignificantWhitespace()
              .print(
                  message instanceof Message built ? TimeRanges.clampStoredValues(built) : message)
          : new ObjectMapper().writeValueAsString(result);
    } catch (InvalidProtocolBufferException | JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
