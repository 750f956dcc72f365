package io.tieline.cli.topology;

import static io.tieline.cli.http.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tieline.api.ActorType;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.cli.http.TestCluster.CommandResult;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.grid.GridApplication;
import java.io.IOException;
import java.io.Writer;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the topology commands with an application version that refuses a cluster setting. */
final class RefusedSettingTest {
  private static final Application GRID = new GridApplication();

  @TempDir Path directory;

  /** A version of the grid application that refuses {@code region_inputs=substations}. */
  public static final class FormerGridApplication implements Application {
    @Override
    public String getName() {
      return GRID.getName();
    }

    @Override
    public List<ActorType> createTypes(Map<String, String> settings) {
      if ("substations".equals(settings.get("region_inputs"))) {
        throw new IllegalArgumentException("unsupported value");
      }
      return GRID.createTypes(settings);
    }

    @Override
    public Graph readTopology(Path file, List<String> sites, Map<String, String> settings)
        throws IOException {
      return GRID.readTopology(file, sites, settings);
    }

    @Override
    public void writeTopology(Graph graph, Writer output) throws IOException {
      GRID.writeTopology(graph, output);
    }
  }

  @Test
  void applyIsRefusedUntilTheSettingIsValid() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("topology.csv"),
            "meter_id,transformer_id,substation_id,region_id,site\nM1,T1,S1,R1,a\n");
    Path changes =
        Files.writeString(directory.resolve("changes.csv"), "meter_id,transformer_id\nM2,T1\n");
    try (LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalClusterOptions.create("grid", List.of("a")).withNodesPerSite(1),
            GRID.readTopology(file, List.of(), Map.of()))) {
      String urlOption = "--url=" + cluster.getNode("a-1").httpUrl();
      CommandResult result =
          runCommand(
              "cluster", "set", "region_inputs=substations", "degraded_percent=5", urlOption);
      assertThat(result.exitCode()).as(result.errors()).isZero();

      assertRefused(runFormerVersion("topology", "apply", file.toString(), urlOption));
      assertRefused(
          runFormerVersion("topology", "apply", "--changes", changes.toString(), urlOption));
      Path export = directory.resolve("export.csv");
      runFormerVersion("topology", "export", "--output", export.toString(), urlOption);
      assertThat(export).content().contains("M1,T1,S1,R1,a").doesNotContain("M2");

      runFormerVersion("cluster", "set", "region_inputs=transformers", urlOption);
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() ->
              assertThat(runFormerVersion("topology", "apply", file.toString(), urlOption).output())
                  .contains("already has this topology"));
    }
  }

  private static void assertRefused(CommandResult result) {
    assertThat(result.exitCode()).as(result.output()).isNotZero();
    assertThat(result.errors())
        .contains("{region_inputs=substations}", "unsupported value", "cluster set");
  }

  /** Runs a command whose only application provider is {@link FormerGridApplication}. */
  private CommandResult runFormerVersion(String... arguments) throws IOException {
    URL providerFile =
        Files.writeString(directory.resolve("providers"), FormerGridApplication.class.getName())
            .toUri()
            .toURL();
    Thread thread = Thread.currentThread();
    ClassLoader originalLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(
        new ClassLoader(originalLoader) {
          @Override
          public Enumeration<URL> getResources(String name) throws IOException {
            return name.equals("META-INF/services/" + Application.class.getName())
                ? Collections.enumeration(List.of(providerFile))
                : super.getResources(name);
          }
        });
    try {
      return runCommand(arguments);
    } finally {
      thread.setContextClassLoader(originalLoader);
    }
  }
}
