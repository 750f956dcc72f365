package io.tieline.cli;

import io.tieline.client.transport.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to a cluster. */
public final class ConnectionOptions {
  private static final String DEFAULT_URL = "http://127.0.0.1:7480";

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description =
          "The HTTP URL of a node; several are tried in order. Default: TIELINE_URL, or "
              + DEFAULT_URL
              + ".")
  private List<String> urls = List.of();

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description =
          "The token for a cluster with TLS. Default: TIELINE_TOKEN, which other users cannot see.")
  private @Nullable String token;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The cluster's CA certificate. Default: TIELINE_CA_FILE.")
  private @Nullable Path caFile;

  /** Returns whether {@code --url} was given. */
  public boolean hasUrl() {
    return !urls.isEmpty();
  }

  /** Returns at least one URL, each without a trailing slash. */
  public List<String> getUrls() {
    return (hasUrl()
            ? urls
            : List.of(System.getenv().getOrDefault("TIELINE_URL", DEFAULT_URL).split(",")))
        .stream().map(ConnectionOptions::checkUrl).toList();
  }

  public Credentials getCredentials() throws IOException {
    String caVariable = System.getenv().getOrDefault("TIELINE_CA_FILE", "");
    return Credentials.forClient(
        caFile != null || caVariable.isEmpty() ? caFile : Path.of(caVariable),
        (token != null ? token : System.getenv().getOrDefault("TIELINE_TOKEN", "")).strip());
  }

  /** Returns {@code text} without a trailing slash, if it is an HTTP URL. */
  public static String checkUrl(String text) {
    String url = text.strip().replaceFirst("/+$", "");
    if (!url.matches("https?://[^\\s?#]+")
        || URI.create(url).getHost() == null
        || URI.create(url).getPath().matches("/v1(/.*)?")) {
      throw new IllegalArgumentException(
          "a node's URL must have the form http://host:port or https://host:port, got '"
              + text
              + "'");
    }
    return url;
  }
}
