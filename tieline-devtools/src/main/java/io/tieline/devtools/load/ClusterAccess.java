package io.tieline.devtools.load;

import io.tieline.client.ClientOptions;
import io.tieline.client.TielineClient;
import io.tieline.client.transport.Credentials;
import java.io.IOException;
import java.util.List;

/** How to reach a running cluster. */
public record ClusterAccess(List<String> urls, Credentials credentials) {
  /** Connects a client that is located in {@code site}, and so reads through that site's nodes. */
  public TielineClient connect(String site) throws IOException, InterruptedException {
    return TielineClient.connect(
        ClientOptions.forUrls(urls).withSite(site).withCredentials(credentials));
  }
}
