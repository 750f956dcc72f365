package io.tieline.testkit.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.Application;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ApplicationVersionTest {
  private static final String SOURCE =
      """
      import io.tieline.api.*;
      import java.util.*;
      public class Sample implements Application {
        public String getName() { return "sample"; }
        public List<ActorType> createTypes(Map<String, String> settings) { return List.of(); }
        public Graph readTopology(java.nio.file.Path file, List<String> sites, Map<String, String> settings) { return null; }
      }
      class Rates { static int factor = %d; }
      """;

  @Test
  void defaultVersionFollowsEveryClassInTheJar(@TempDir Path directory) throws Exception {
    String version = buildVersion(directory.resolve("first"), 1);

    assertThat(buildVersion(directory.resolve("second build"), 1)).isEqualTo(version);
    assertThat(buildVersion(directory.resolve("changed"), 2)).isNotEqualTo(version);
  }

  private static String buildVersion(Path directory, int factor) throws Exception {
    Path source =
        Files.writeString(
            Files.createDirectory(directory).resolve("Sample.java"), SOURCE.formatted(factor));
    Path api =
        Path.of(Application.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    String classes = directory.resolve("classes").toString();
    Path jar = directory.resolve("sample.jar");
    runTool("javac", "-cp", api.toString(), "-d", classes, source.toString());
    runTool("jar", "cf", jar.toString(), "-C", classes, ".");
    try (URLClassLoader loader =
        new URLClassLoader(new URL[] {jar.toUri().toURL()}, Application.class.getClassLoader())) {
      return loader
          .loadClass("Sample")
          .asSubclass(Application.class)
          .getConstructor()
          .newInstance()
          .getVersion();
    }
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
