package io.tieline.cli;

import static io.tieline.cli.http.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands' messages when no cluster runs. */
class MainTest {
  @TempDir Path directory;

  private String topologyFile = "";

  @BeforeEach
  void writeTopology() throws IOException {
    topologyFile =
        Files.writeString(
                directory.resolve("grid.csv"),
                "meter_id,transformer_id,substation_id,region_id,site\nM1,T1,S1,R1,a\n")
            .toString();
  }

  @Test
  void anInvalidUrlIsRefusedWithoutItsPassword() {
    assertThatThrownBy(() ->
            Main.createCommandLine()
                .parseArgs("source", "mqtt", "--broker", "mqtt://user:pa^ss@127.0.0.1"))
        .hasMessageContaining("not a URL")
        .hasMessageNotContaining("pa^ss");
  }

  @Test
  void printsVersionInEverySubcommand() {
    assertThat(runCommand("--version").output()).startsWith("tieline ");
    assertThat(runCommand("local", "start", "--version").output()).startsWith("tieline ");
  }

  @Test
  void createsNoClusterForUnknownSetting() {
    Path cluster = directory.resolve("cluster");
    var result =
        runCommand(
            "local",
            "start",
            "--directory=" + cluster,
            "--topology=" + topologyFile,
            "--setting=a=b");
    assertThat(result.errors()).contains("unknown setting 'a'");
    assertThat(cluster).doesNotExist();
  }

  @Test
  void namesFileThatIsGivenAsDirectory() {
    var result =
        runCommand("local", "start", "--directory=" + topologyFile, "--topology=" + topologyFile);
    assertThat(result.errors()).contains("a file already exists at " + topologyFile);
  }

  @Test
  void namesUrlThatRefusesConnections() throws IOException {
    try (Socket boundSocket = new Socket()) {
      boundSocket.bind(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0));
      String url = "http://127.0.0.1:" + boundSocket.getLocalPort();
      String expected = url + ": cannot connect";
      assertThat(runCommand("get", "region/R1", "--url", url).errors()).contains(expected);
      assertThat(runCommand("cluster", "status", "--url", url).errors()).contains(expected);
      assertThat(runCommand("load", "--meters", "100", "--url", url).errors()).contains(expected);
    }
  }

  @Test
  void rejectsDurationBelowOneSecond() {
    assertThat(runCommand("watch", "region/R1", "--seconds=0").errors())
        .contains("'--seconds': expected an integer from 1");
    assertThat(runCommand("ingest", topologyFile, "--timeout-seconds=-1").errors())
        .contains("'--timeout-seconds': expected an integer from 1");
  }

  @Test
  void rejectsUrlWithApiPath() {
    assertThat(runCommand("get", "region/R1", "--url=http://host.invalid:7480/v1").errors())
        .contains("must have the form http://host:port");
  }

  @Test
  void namesDirectoryThatIsGivenAsFile() {
    assertThat(
            runCommand("cluster", "init", "--nodes=" + directory, "--topology=" + topologyFile)
                .errors())
        .contains(directory + ": expected a file of URLs");
    assertThat(
            runCommand("cluster", "init", "--ca-file=" + directory, "--topology=" + topologyFile)
                .errors())
        .contains(directory + ": expected a PEM file");
  }
}
