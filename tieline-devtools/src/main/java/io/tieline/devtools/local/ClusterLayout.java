package io.tieline.devtools.local;

import io.tieline.devtools.emulator.NetworkEmulator;
import io.tieline.devtools.emulator.NetworkState;
import io.tieline.devtools.emulator.NetworkState.Route;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.devtools.process.PortAllocator;
import io.tieline.protocol.runtime.Endpoint;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Chooses the ports of a new local cluster and writes its files. */
final class ClusterLayout {
  private static final long MAX_HISTORY_BYTES = 1L << 30;

  private static final String HOST = "127.0.0.1";
  private static final int RACK_COUNT = 3;

  /**
   * A port per pair of nodes allows blocks between nodes; larger clusters share a port per site.
   */
  private static final int MAX_NODES_WITH_OWN_ROUTES = 64;

  private ClusterLayout() {}

  static void writeFiles(Path directory, LocalClusterOptions options) throws IOException {
    PortAllocator ports = new PortAllocator();
    List<LocalNode> nodes = new ArrayList<>();
    for (String site : options.sites()) {
      for (int number = 1; number <= options.nodesPerSite(); number++) {
        String name = site + "-" + number;
        Path nodeDirectory =
            Files.createDirectories(
                directory
                    .resolve("nodes")
                    .resolve(URLEncoder.encode(name, StandardCharsets.UTF_8)));
        nodes.add(
            new LocalNode(
                name,
                site,
                (options.tls() ? "https://" : "http://") + HOST + ":" + ports.allocatePort(),
                0,
                nodeDirectory.resolve("data").toString(),
                HOST + ":" + ports.allocatePort(),
                nodeDirectory.resolve("node.log").toString(),
                "rack-" + ((number - 1) % RACK_COUNT + 1)));
      }
    }
    boolean ownRoutes = nodes.size() <= MAX_NODES_WITH_OWN_ROUTES;
    Map<List<String>, Route> routes = new HashMap<>();
    for (LocalNode from : nodes) {
      Map<String, String> dialAddresses = new LinkedHashMap<>();
      for (LocalNode to : nodes) {
        if (!from.equals(to)
            && (!from.site().equals(to.site()) || (options.emulatedInSite() && ownRoutes))) {
          String fromNode = ownRoutes ? from.name() : "";
          List<String> key = List.of(fromNode, from.site(), to.name());
          Route route = routes.get(key);
          if (route == null) {
            route =
                new Route(
                    fromNode,
                    from.site(),
                    to.name(),
                    to.site(),
                    ports.allocatePort(),
                    Endpoint.parse(to.address()).port());
            routes.put(key, route);
          }
          dialAddresses.put(to.address(), HOST + ":" + route.proxyPort());
        }
      }
      writeConfiguration(directory, from, options, dialAddresses);
    }
    JsonFiles.write(
        directory.resolve(NetworkEmulator.STATE_FILE),
        new NetworkState(
            1,
            List.copyOf(routes.values()),
            NetworkState.createDefaultPairs(options.sites()),
            List.of(),
            List.of()));
    JsonFiles.write(
        directory.resolve(ClusterFile.NAME),
        new ClusterFile(ClusterFile.FORMAT_VERSION, nodes, 0, false, options));
  }

  private static void writeConfiguration(
      Path directory,
      LocalNode node,
      LocalClusterOptions options,
      Map<String, String> dialAddresses)
      throws IOException {
    Map<String, Object> configuration = new LinkedHashMap<>();
    configuration.put("name", node.name());
    configuration.put("site", node.site());
    configuration.put("rack", node.rack());
    configuration.put("host", node.name());
    configuration.put("data_directory", node.dataDirectory());
    configuration.put("max_history_bytes", MAX_HISTORY_BYTES);
    configuration.put("listen_address", node.address());
    configuration.put("http_address", URI.create(node.httpUrl()).getAuthority());
    configuration.put("application", options.application());
    configuration.put("dial_addresses", dialAddresses);
    if (options.tls()) {
      configuration.put("security", new LocalSecurity(directory).addNode(node, HOST));
    }
    new YAMLMapper().writeValue(node.resolveConfigurationFile(), configuration);
  }
}
