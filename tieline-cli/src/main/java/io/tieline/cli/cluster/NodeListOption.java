package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.cli.ConnectionOptions;
import io.tieline.protocol.cluster.NodeInfo;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The nodes of a new cluster: those in {@code --url} and in the files of {@code --nodes}. */
final class NodeListOption {
  @Option(
      names = "--nodes",
      arity = "1..*",
      paramLabel = "FILE",
      description = "A file with one node's HTTP URL on each line; # starts a comment.")
  List<Path> nodeFiles = List.of();

  List<NodeInfo> fetchNodes(AdminSession session, ConnectionOptions connection)
      throws IOException, InterruptedException {
    return session.fetchNodes(listNodeUrls(connection)).stream().distinct().toList();
  }

  private List<String> listNodeUrls(ConnectionOptions connection) throws IOException {
    List<String> urls = new ArrayList<>(connection.hasUrl() ? connection.getUrls() : List.of());
    for (Path file : nodeFiles) {
      List<String> lines = readLines(file);
      for (int index = 0; index < lines.size(); index++) {
        String text = lines.get(index).replaceFirst("^\uFEFF", "").replaceFirst("#.*", "").strip();
        try {
          urls.addAll(text.isEmpty() ? List.of() : List.of(ConnectionOptions.checkUrl(text)));
        } catch (IllegalArgumentException exception) {
          throw new IllegalArgumentException(
              file + " line " + (index + 1) + ": " + exception.getMessage(), exception);
        }
      }
    }
    if (urls.isEmpty()) {
      throw new IllegalArgumentException(
          "name every node of the new cluster with --url or --nodes");
    }
    return urls;
  }

  private static List<String> readLines(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + ": expected a file of URLs, got a directory");
    }
    try {
      return Files.readAllLines(file);
    } catch (CharacterCodingException exception) {
      throw new IOException(file + " is not UTF-8 text", exception);
    }
  }
}
