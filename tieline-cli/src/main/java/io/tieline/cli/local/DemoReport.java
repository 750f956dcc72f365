package io.tieline.cli.local;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.client.Subscription;
import io.tieline.client.TielineClient;
import io.tieline.client.View;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** One line of text about the first region and its parts in the first and the last site. */
final class DemoReport implements AutoCloseable {
  private final TielineClient client;
  private final Map<String, Subscription> subscriptions = new LinkedHashMap<>();

  DemoReport(TielineClient client, Graph graph, List<String> sites) {
    this.client = client;
    ViewDefinition region =
        graph.views().stream()
            .filter(view -> view.address().type().equals(GridTypes.REGION))
            .findFirst()
            .orElseThrow();
    subscribe(region.address());
    for (String site : List.of(sites.getFirst(), sites.getLast())) {
      ActorAddress part = GridGraph.createLocalRegionAddress(region.address().id(), site);
      if (client.getMap().findPinnedView(part) != null) {
        subscribe(part);
      }
    }
  }

  private void subscribe(ActorAddress address) {
    subscriptions.put(address.id(), client.subscribe(address, subscription -> {}));
  }

  String formatLine() {
    return subscriptions.entrySet().stream()
        .map(entry -> entry.getKey() + formatView(entry.getValue()))
        .collect(Collectors.joining(" | "));
  }

  private static String formatView(Subscription subscription) {
    View view = subscription.getView();
    if (view == null) {
      return " has no copy yet";
    }
    Freshness freshness = view.getFreshness();
    String status = freshness.status().name();
    return String.format(
        Locale.ROOT,
        " %7.2f MW %s %5s ms",
        view.getField("power_w") / 1e6,
        freshness.status() == ViewStatus.FRESH ? status.toLowerCase(Locale.ROOT) : status,
        freshness.ageMs() == Freshness.UNKNOWN ? "?" : freshness.ageMs());
  }

  @Override
  public void close() {
    client.close();
  }
}
