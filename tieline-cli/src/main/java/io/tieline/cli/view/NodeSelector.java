package io.tieline.cli.view;

import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.JsonClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import tools.jackson.databind.JsonNode;

/** Reads pages from one node, until that fails or another one reaches more sites. */
final class NodeSelector {
  private final ConnectionOptions connection;
  private final List<String> urls;
  private final AtomicBoolean probing = new AtomicBoolean();
  private volatile int urlIndex;
  private int probeCount;

  NodeSelector(ConnectionOptions connection) {
    this.connection = connection;
    urls = connection.getUrls();
  }

  JsonNode fetchPage(String path) throws IOException, InterruptedException {
    int firstIndex = urlIndex;
    List<String> orderedUrls = new ArrayList<>(urls);
    Collections.rotate(orderedUrls, -firstIndex);
    JsonClient.Reply reply = JsonClient.fetchReply(connection, orderedUrls, path);
    // A long poll must not undo a probe's selection.
    if (!reply.url().equals(urls.get(firstIndex))) {
      urlIndex = urls.indexOf(reply.url());
    }
    return reply.body();
  }

  /** If {@code page} lacks a site, requests {@code path} from another node in the background. */
  void startProbe(JsonNode page, String path) {
    int unreachableCount = page.path("unreachable_sites").size();
    if (unreachableCount > 0 && urls.size() > 1 && probing.compareAndSet(false, true)) {
      int index = (urlIndex + 1 + probeCount++ % (urls.size() - 1)) % urls.size();
      Thread.startVirtualThread(() -> probeNode(index, path, unreachableCount));
    }
  }

  private void probeNode(int index, String path, int unreachableCount) {
    try {
      JsonNode page = JsonClient.fetchReply(connection, List.of(urls.get(index)), path).body();
      if (page.path("unreachable_sites").size() < unreachableCount) {
        urlIndex = index;
      }
    } catch (IOException | InterruptedException | IllegalArgumentException exception) {
      // The selected node stays.
    } finally {
      probing.set(false);
    }
  }
}
