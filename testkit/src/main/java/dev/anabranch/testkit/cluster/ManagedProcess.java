package dev.anabranch.testkit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A JVM that can outlive the command that started it. Its directory holds its PID and its output. A
 * marker on its command line ensures that a reused PID is never signalled.
 */
public final class ManagedProcess {
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);
  private static final int LOG_TAIL_LINES = 20;
  private static final List<String> COMMON_JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError");

  private final Path directory;

  public ManagedProcess(Path directory) {
    this.directory = directory;
  }

  /** Starts {@code mainClass} with the class path and the JDK of this process. */
  public void start(List<String> jvmOptions, String mainClass, List<String> arguments)
      throws IOException {
    start(jvmOptions, mainClass, arguments, Map.of(), List.of());
  }

  /**
   * Also adds {@code environment} to the variables of this process, and confines it to any {@code
   * cores}.
   */
  void start(
      List<String> jvmOptions,
      String mainClass,
      List<String> arguments,
      Map<String, String> environment,
      List<Integer> cores)
      throws IOException {
    List<String> command = new ArrayList<>(CpuAffinity.getCommandPrefix(cores));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getMarker());
    command.addAll(COMMON_JVM_OPTIONS);
    command.addAll(jvmOptions);
    if (!cores.isEmpty()) {
      command.add("-XX:ActiveProcessorCount=" + cores.size());
    }
    command.add(mainClass);
    command.addAll(arguments);
    Files.createDirectories(directory);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    builder.environment().putAll(environment);
    builder.environment().put("CLASSPATH", readClassPath());
    Process process = builder.start();
    process.getOutputStream().close();
    Files.writeString(directory.resolve("pid"), Long.toString(process.pid()));
  }

  /** Returns the process, or empty if it has exited or never started. */
  public Optional<ProcessHandle> findHandle() {
    try {
      String pid = Files.readString(directory.resolve("pid")).strip();
      return pid.isEmpty()
          ? Optional.empty()
          : ProcessHandle.of(Long.parseLong(pid)).filter(this::isThisProcess);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public boolean isRunning() {
    return findHandle().isPresent();
  }

  /** Sends SIGKILL. */
  public void kill() {
    findHandle().ifPresent(ProcessHandle::destroyForcibly);
  }

  /** Sends the signal named {@code signalName}, such as STOP. */
  public void sendSignal(String signalName) throws IOException {
    Optional<ProcessHandle> handle = findHandle();
    if (handle.isPresent()) {
      String command = "kill -s " + signalName + " " + handle.get().pid();
      new ProcessBuilder("sh", "-c", command).start().onExit().join();
    }
  }

  public void waitForExit() throws IOException {
    Polling.waitUntil("the exit of " + directory.getFileName(), EXIT_TIMEOUT, () -> !isRunning());
  }

  /** Fails with the end of the output if the process has exited. */
  void checkRunning() throws IOException {
    if (!isRunning()) {
      List<String> lines = Files.readAllLines(getLogFile());
      String tail =
          String.join(
              "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
      throw new IOException(
          directory.getFileName() + " has exited. " + getLogFile() + " ends with:\n" + tail);
    }
  }

  public Path getLogFile() {
    return directory.resolve("output.log");
  }

  /** Makes every later start use {@code classPath} instead of that of the starting process. */
  void overrideClassPath(String classPath) throws IOException {
    Files.writeString(getClassPathFile(), classPath);
  }

  void resetClassPath() throws IOException {
    Files.deleteIfExists(getClassPathFile());
  }

  private String readClassPath() throws IOException {
    return Files.exists(getClassPathFile())
        ? Files.readString(getClassPathFile())
        : System.getProperty("java.class.path");
  }

  private Path getClassPathFile() {
    return directory.resolve("class-path");
  }

  private String getMarker() {
    return "-Danabranch.process=" + directory;
  }

  /** An exited process that nobody has reaped has no command line. */
  private boolean isThisProcess(ProcessHandle handle) {
    return handle.info().commandLine().orElse("").contains(getMarker() + " ");
  }
}
