package dev.anabranch.cli;

import com.google.common.base.Throwables;
import dev.anabranch.protocol.ApiException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an expected failure as one line, and any other exception with its stack trace. */
final class ErrorPrinter implements IParameterExceptionHandler, IExecutionExceptionHandler {
  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine commandLine = exception.getCommandLine();
    PrintWriter errorOutput = commandLine.getErr();
    if (String.valueOf(exception.getMessage()).startsWith("Missing required subcommand")) {
      commandLine.usage(errorOutput);
      return ExitCode.USAGE;
    }
    errorOutput.println("error: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, errorOutput);
    errorOutput.printf("See '%s --help'.%n", commandLine.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine commandLine, ParseResult parseResult) {
    String message = describeExpectedFailure(exception);
    commandLine
        .getErr()
        .println(
            "error: " + (message != null ? message : Throwables.getStackTraceAsString(exception)));
    return ExitCode.SOFTWARE;
  }

  private static @Nullable String describeExpectedFailure(@Nullable Throwable failure) {
    if (failure == null) {
      return null;
    }
    return switch (failure) {
      case CompletionException _, ExecutionException _, UncheckedIOException _ ->
          describeExpectedFailure(failure.getCause());
      case StatusRuntimeException rpcFailure -> describeStatus(rpcFailure.getStatus());
      // The message of a FileSystemException is often only a path.
      case FileSystemException _ ->
          failure.getClass().getSimpleName() + ": " + failure.getMessage();
      case ApiException _, IllegalArgumentException _, IOException _, TimeoutException _ ->
          failure.getMessage();
      default -> null;
    };
  }

  private static String describeStatus(Status status) {
    Throwable cause = status.getCause();
    String detail = cause != null ? cause.getMessage() : status.getDescription();
    return detail == null ? status.getCode().name() : detail + " (" + status.getCode() + ")";
  }
}
