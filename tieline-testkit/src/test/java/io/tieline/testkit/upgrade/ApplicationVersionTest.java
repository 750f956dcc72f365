package io.tieline.testkit.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.Application;
import io.tieline.server.disk.ApplicationJars;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ApplicationVersionTest {
  private static final String SOURCE =
      """
      import io.tieline.api.*;
      import java.util.*;
      public class Sample implements Application {
        public String getName() { return "sample" + Rates.factor; }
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

  @Test
  void archivedCodeOutlivesItsJar(@TempDir Path directory) throws Exception {
    Path data = Files.createDirectory(directory.resolve("data"));
    ApplicationJars archive = new ApplicationJars(data);
    String first = buildVersion(directory.resolve("first"), 1, archive::saveVersion);
    Path archivedJar;
    try (Stream<Path> files = Files.list(data)) {
      archivedJar = files.findFirst().orElseThrow();
    }
    String second = buildVersion(directory.resolve("second"), 2, archive::saveVersion);
    Files.delete(directory.resolve("first/sample.jar"));

    assertThat(requireNonNull(archive.findVersion(first)).getName()).isEqualTo("sample1");
    assertThat(requireNonNull(archive.findVersion(second)).getName()).isEqualTo("sample2");
    assertThat(archive.findVersion("unknown")).isNull();
    byte[] content = Files.readAllBytes(archivedJar);
    content[content.length / 2] ^= 1;
    Files.write(archivedJar, content);
    assertThat(new ApplicationJars(data).findVersion(first)).isNull();
  }

  private static String buildVersion(Path directory, int factor) throws Exception {
    return buildVersion(directory, factor, application -> {});
  }

  private static String buildVersion(
      Path directory, int factor, ThrowingConsumer<Application> consumer) throws Exception {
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
      Application application =
          loader.loadClass("Sample").asSubclass(Application.class).getConstructor().newInstance();
      consumer.accept(application);
      return application.getVersion();
    }
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
