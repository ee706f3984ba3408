package dev.anabranch.systemtest.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.systemtest.fixture.NpmProjects;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Installs and runs programs in other languages, with one log file for each. Thread-safe. */
public final class SdkProcesses implements AutoCloseable {
  private final Path outputDirectory;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  public SdkProcesses(Path outputDirectory) {
    this.outputDirectory = outputDirectory;
  }

  /** A command with its working directory and additional environment variables. */
  public record Program(Path directory, List<String> command, Map<String, String> environment) {
    public Program(Path directory, List<String> command) {
      this(directory, command, Map.of());
    }

    Program withVariable(String name, String value) {
      return new Program(directory, command, Map.of(name, value));
    }
  }

  Program buildGo(Path project) throws IOException {
    String binary = outputDirectory.resolve("go-program").toString();
    runProgram("go-build", new Program(project, List.of("go", "build", "-o", binary)));
    return new Program(project, List.of(binary));
  }

  /** Installs the dependencies of the project that contains {@code script}. */
  Program installTypeScript(Path script) throws IOException {
    Path project = script.toAbsolutePath().resolveSibling("");
    NpmProjects.installDependencies(project);
    return new Program(
        project, List.of("node", "--import", "tsx", script.toAbsolutePath().toString()));
  }

  /** Creates a virtual environment from the file {@code requirementsName} beside the script. */
  public Program installPython(Path script, String requirementsName) throws IOException {
    Path project = script.toAbsolutePath().resolveSibling("");
    Path environment = Files.createTempDirectory(outputDirectory, "venv");
    String python = environment.resolve("bin/python").toString();
    String logName = environment.getFileName().toString();
    runProgram(
        logName, new Program(project, List.of("python3", "-m", "venv", environment.toString())));
    runProgram(
        logName,
        new Program(project, List.of(python, "-m", "pip", "install", "-r")),
        requirementsName);
    return new Program(project, List.of(python, script.toAbsolutePath().toString()));
  }

  Process startProgram(String logName, Program program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(program.command());
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(program.environment());
    Process process =
        builder
            .directory(program.directory().toFile())
            .redirectErrorStream(true)
            .redirectOutput(getLogFile(logName).toFile())
            .start();
    processes.add(process);
    return process;
  }

  /** Returns the output lines of a program that exits with status 0. */
  public List<String> runProgram(String logName, Program program, String... arguments)
      throws IOException {
    int exitStatus = startProgram(logName, program, arguments).onExit().join().exitValue();
    List<String> output = readLog(logName);
    assertThat(exitStatus).as("exit status of %s: %s", program, String.join("\n", output)).isZero();
    return output;
  }

  List<String> readLog(String logName) throws IOException {
    return Files.readAllLines(getLogFile(logName));
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
  }

  private Path getLogFile(String logName) {
    return outputDirectory.resolve(logName + ".log");
  }
}
