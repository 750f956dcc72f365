package io.tieline.client;

import io.tieline.client.transport.Credentials;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.protocol.runtime.Endpoint;
import java.time.Duration;
import java.util.List;

/**
 * How a {@link TielineClient} finds its cluster. One reachable node is enough.
 *
 * @param urls HTTP URLs of any nodes
 * @param endpoints binary addresses of any nodes
 * @param site the site that the client runs in, whose nodes then relay all views to it; if empty,
 *     it subscribes at the owners
 */
public record ClientOptions(
    List<String> urls,
    List<Endpoint> endpoints,
    String site,
    Credentials credentials,
    Duration connectTimeout,
    RouterOptions routerOptions) {
  private static final Duration DEFAULT_CONNECT_TIMEOUT = Duration.ofSeconds(15);

  public ClientOptions {
    urls = List.copyOf(urls);
    endpoints = List.copyOf(endpoints);
    if (urls.isEmpty() && endpoints.isEmpty()) {
      throw new IllegalArgumentException("expected at least one URL or endpoint");
    }
  }

  public static ClientOptions forUrls(List<String> urls) {
    return create(urls, List.of());
  }

  public static ClientOptions forEndpoints(List<Endpoint> endpoints) {
    return create(List.of(), endpoints);
  }

  private static ClientOptions create(List<String> urls, List<Endpoint> endpoints) {
    return new ClientOptions(
        urls, endpoints, "", Credentials.NONE, DEFAULT_CONNECT_TIMEOUT, RouterOptions.DEFAULT);
  }

  public ClientOptions withSite(String site) {
    return new ClientOptions(urls, endpoints, site, credentials, connectTimeout, routerOptions);
  }

  public ClientOptions withCredentials(Credentials credentials) {
    return new ClientOptions(urls, endpoints, site, credentials, connectTimeout, routerOptions);
  }

  public ClientOptions withConnectTimeout(Duration connectTimeout) {
    return new ClientOptions(urls, endpoints, site, credentials, connectTimeout, routerOptions);
  }

  public ClientOptions withRouterOptions(RouterOptions routerOptions) {
    return new ClientOptions(urls, endpoints, site, credentials, connectTimeout, routerOptions);
  }
}
