package io.tieline.devtools.process;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A child JVM with this JVM's class path and a node's options. Its log file identifies it, so a
 * reused pid is never signalled.
 */
public record JavaProcess(long pid, Path logFile) {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  public static JavaProcess start(
      Path logFile, List<String> jvmOptions, String mainClass, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(createMarker(logFile));
    command.addAll(readDefaultOptions());
    command.addAll(jvmOptions);
    Arrays.stream(System.getenv().getOrDefault("TIELINE_JAVA_OPTIONS", "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.add(mainClass);
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder
        .environment()
        .put(
            "CLASSPATH",
            Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator)));
    Process process = builder.start();
    process.getOutputStream().close();
    return new JavaProcess(process.pid(), logFile);
  }

  private static List<String> readDefaultOptions() throws IOException {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(
                Objects.requireNonNull(
                    JavaProcess.class.getResourceAsStream("/io/tieline/server/jvm.options")),
                StandardCharsets.UTF_8))) {
      List<String> options =
          new ArrayList<>(reader.lines().filter(line -> line.startsWith("-")).toList());
      // These processes share one machine, so they start with less than bin/tieline gives a node.
      options.add("-Xms128m");
      // As in bin/tieline: other systems do not know this option.
      if ("Linux".equals(System.getProperty("os.name"))) {
        options.add("-XX:+UseTransparentHugePages");
      }
      return options;
    }
  }

  private static String createMarker(Path logFile) {
    return "-Dtieline.process=" + Integer.toHexString(logFile.toString().hashCode());
  }

  public boolean isRunning() {
    return findHandle().isPresent();
  }

  private Optional<ProcessHandle> findHandle() {
    return ProcessHandle.of(pid)
        .filter(handle -> handle.info().commandLine().orElse("").contains(createMarker(logFile)));
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() throws InterruptedException {
    killAll(List.of(this));
  }

  public static void killAll(List<JavaProcess> processes) throws InterruptedException {
    processes.forEach(process -> process.findHandle().ifPresent(ProcessHandle::destroyForcibly));
    for (JavaProcess process : processes) {
      process.waitForExit();
    }
  }

  /**
   * Waits until the process has released its ports and locks, which is after its command line
   * disappears.
   */
  public void waitForExit() throws InterruptedException {
    Polling.waitUntil(() -> !isRunning() && !isExiting(), EXIT_TIMEOUT);
  }

  private boolean isExiting() {
    String[] threads = new File("/proc/" + pid + "/task").list();
    return threads != null
        && threads.length > 1
        && ProcessHandle.of(pid).flatMap(handle -> handle.info().commandLine()).isEmpty();
  }

  /** Sends a signal such as STOP, CONT or TERM. */
  public void sendSignal(String signal) throws IOException, InterruptedException {
    if (isRunning()) {
      new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signal, Long.toString(pid))
          .start()
          .waitFor();
    }
  }

  /** Returns the last lines of the log. */
  public String readLogTail() throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8).lines().toList();
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 15), lines.size()));
  }
}
