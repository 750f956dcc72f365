package io.tieline.testkit.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.Application;
import io.tieline.server.disk.ApplicationJars;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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
        %s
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

  @Test
  void archivedCodeLoadsOnlyItsOwnServiceProviders(@TempDir Path directory) throws Exception {
    ApplicationJars archive = new ApplicationJars(Files.createDirectory(directory.resolve("data")));
    String first = loadJar(buildServiceJar(directory, 1), archive::saveVersion);
    loadJar(
        buildServiceJar(directory, 2),
        application -> {
          archive.saveVersion(application);
          assertThat(archive.findVersion(first))
              .extracting(Application::getName)
              .isEqualTo("sample1");
        });
  }

  @Test
  void errorInAnArchivedInitializerIsContained(@TempDir Path directory) throws Exception {
    ApplicationJars archive = new ApplicationJars(Files.createDirectory(directory.resolve("data")));
    String members =
        """
        static { if (!Sample.class.getResource("Sample.class").toString().contains("sample.jar")) throw new Error(); }
        """;
    String version =
        loadJar(buildJar(directory.resolve("first"), 1, members, Map.of()), archive::saveVersion);

    assertThat(archive.findVersion(version)).isNull();
  }

  @Test
  void failureToSaveTheArchiveIsContained(@TempDir Path directory) throws Exception {
    Files.createDirectories(directory.resolve("data/application.tmp"));
    ApplicationJars archive = new ApplicationJars(directory.resolve("data"));
    String version = buildVersion(directory.resolve("first"), 1, archive::saveVersion);

    assertThat(archive.findVersion(version)).isNull();
  }

  @Test
  void archiveIncludesTheClassPathOfTheManifest(@TempDir Path directory) throws Exception {
    ApplicationJars archive = new ApplicationJars(Files.createDirectory(directory.resolve("data")));
    Path library =
        buildJar(
            directory.resolve("a library"),
            1,
            "public String getVersion() { return \"1\"; }",
            Map.of());
    Path manifest =
        Files.writeString(
            directory.resolve("manifest"),
            "Class-Path: missing.jar main.jar a%20library/sample.jar\n");
    Path jar = directory.resolve("main.jar");
    runTool(
        "jar",
        "cfm",
        jar.toString(),
        manifest.toString(),
        "-C",
        library.resolveSibling("classes").toString(),
        "Sample.class");
    // The test's own class path would take seconds to archive.
    String classPath = System.setProperty("java.class.path", jar.toString());
    try {
      loadJar(jar, archive::saveVersion);
    } finally {
      System.setProperty("java.class.path", classPath);
    }
    Files.delete(library);

    assertThat(requireNonNull(archive.findVersion("1")).getName()).isEqualTo("sample1");
  }

  /** The application's factor is the sum of its providers, whose names differ between versions. */
  private static Path buildServiceJar(Path directory, int factor) throws Exception {
    String members =
        """
        public interface Weight { int getFactor(); }
        public static class Weight%1$d implements Weight { public int getFactor() { return %1$d; } }
        static { for (Weight weight : ServiceLoader.load(Weight.class)) Rates.factor += weight.getFactor(); }
        """
            .formatted(factor);
    return buildJar(
        directory.resolve("version-" + factor),
        0,
        members,
        Map.of("META-INF/services/Sample$Weight", "Sample$Weight" + factor));
  }

  private static String buildVersion(Path directory, int factor) throws Exception {
    return buildVersion(directory, factor, application -> {});
  }

  private static String buildVersion(
      Path directory, int factor, ThrowingConsumer<Application> consumer) throws Exception {
    return loadJar(buildJar(directory, factor, "", Map.of()), consumer);
  }

  private static Path buildJar(
      Path directory, int factor, String members, Map<String, String> resources) throws Exception {
    Path source =
        Files.writeString(
            Files.createDirectory(directory).resolve("Sample.java"),
            SOURCE.formatted(members, factor));
    Path api =
        Path.of(Application.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    String classes = directory.resolve("classes").toString();
    Path jar = directory.resolve("sample.jar");
    runTool("javac", "-cp", api.toString(), "-d", classes, source.toString());
    for (Map.Entry<String, String> resource : resources.entrySet()) {
      Path file = Path.of(classes, resource.getKey());
      Files.createDirectories(requireNonNull(file.getParent()));
      Files.writeString(file, resource.getValue());
    }
    runTool("jar", "cf", jar.toString(), "-C", classes, ".");
    return jar;
  }

  /** Passes the application of {@code jar} to {@code consumer}, and returns its version. */
  private static String loadJar(Path jar, ThrowingConsumer<Application> consumer) throws Exception {
    ClassLoader previousLoader = Thread.currentThread().getContextClassLoader();
    try (URLClassLoader loader =
        new URLClassLoader(new URL[] {jar.toUri().toURL()}, Application.class.getClassLoader())) {
      Thread.currentThread().setContextClassLoader(loader);
      Application application =
          loader.loadClass("Sample").asSubclass(Application.class).getConstructor().newInstance();
      consumer.accept(application);
      return application.getVersion();
    } finally {
      Thread.currentThread().setContextClassLoader(previousLoader);
    }
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
