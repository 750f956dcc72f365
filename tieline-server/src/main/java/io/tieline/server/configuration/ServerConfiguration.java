package io.tieline.server.configuration;

import io.tieline.api.ActorAddress;
import io.tieline.api.Application;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.server.security.NodeSecurity;
import io.tieline.transport.ClientAdmission;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's settings; see docs/configuration.md.
 *
 * @param self the node as others see it
 * @param maxHistoryBytes 0 for the default, which depends on the free space
 * @param dialAddresses the address to dial in place of an advertised address
 * @param httpHostNames the DNS names that HTTP requests may use; empty for all
 * @param proxyHostNames the configured {@code http_host_names}, whose pages are the node's own
 * @param security null for a node without TLS
 */
public record ServerConfiguration(
    NodeInfo self,
    Path dataDirectory,
    long maxHistoryBytes,
    Endpoint listenAddress,
    Endpoint httpAddress,
    Application application,
    Map<Endpoint, Endpoint> dialAddresses,
    Set<String> httpHostNames,
    Set<String> proxyHostNames,
    @Nullable NodeSecurity security,
    Limits limits) {
  private static final long MIN_HISTORY_BYTES = 1 << 20;
  private static final Endpoint DEFAULT_LISTEN_ADDRESS = new Endpoint("127.0.0.1", 7400);
  private static final Endpoint DEFAULT_HTTP_ADDRESS = new Endpoint("127.0.0.1", 7480);

  /**
   * Reads and checks a configuration file.
   *
   * @param insecure whether the node may listen without TLS on an address other than loopback
   * @throws IllegalArgumentException with a message that names the file, the key and the cause
   * @throws UncheckedIOException if a host name to listen on does not resolve, or a certificate is
   *     not valid at this time, which may be temporary
   */
  public static ServerConfiguration read(Path file, boolean insecure) throws IOException {
    YamlSection root = YamlSection.read(file);
    root.checkKeys(
        "name",
        "site",
        "rack",
        "host",
        "data_directory",
        "max_history_bytes",
        "listen_address",
        "advertised_address",
        "http_address",
        "http_host_names",
        "application",
        "dial_addresses",
        "security",
        "limits");
    boolean secure = root.listKeys().contains("security");
    String name = root.getValue("name", ServerConfiguration::parseName);
    String site = root.getValue("site", ServerConfiguration::parseName);
    Path dataDirectory = root.getPath("data_directory");
    Endpoint listenAddress =
        root.getValue(
            "listen_address",
            text -> parseListenAddress(text, secure || insecure),
            DEFAULT_LISTEN_ADDRESS);
    Endpoint httpAddress =
        root.getValue(
            "http_address",
            text -> parseListenAddress(text, secure || insecure),
            DEFAULT_HTTP_ADDRESS);
    if (listenAddress.equals(httpAddress)) {
      throw root.createError("http_address", httpAddress + " is also the listen_address");
    }
    Endpoint advertisedAddress =
        root.getValue("advertised_address", ServerConfiguration::parseAddress, listenAddress);
    if (isWildcard(advertisedAddress)) {
      throw root.createError(
          "advertised_address",
          "other nodes cannot dial "
              + advertisedAddress
              + "; give this machine's host name or address");
    }
    String httpHost = (isWildcard(httpAddress) ? advertisedAddress : httpAddress).host();
    NodeInfo self =
        new NodeInfo(
            name,
            site,
            advertisedAddress,
            (secure ? "https://" : "http://") + httpHost + ":" + httpAddress.port(),
            root.getValue("rack", ServerConfiguration::parseName, ""),
            root.hasValue("host")
                ? root.getValue("host", ServerConfiguration::parseName)
                : MachineName.readName(advertisedAddress.host()));
    return new ServerConfiguration(
        self,
        dataDirectory,
        root.getValue("max_history_bytes", ServerConfiguration::parseHistoryBytes, 0L),
        listenAddress,
        httpAddress,
        readApplication(root),
        readDialAddresses(root.getSection("dial_addresses")),
        secure || !isLoopback(httpAddress) ? Set.of() : listHostNames(root, httpHost),
        readProxyNames(root),
        secure
            ? NodeSecurity.load(root.getSection("security"), name, advertisedAddress.host())
            : null,
        Limits.read(root.getSection("limits")));
  }

  /** Returns the clients that both ports accept. */
  public ClientAdmission createAdmission() {
    return new ClientAdmission(
        security == null ? ClientAdmission.OPEN.authenticator() : security.tokens(),
        limits.maxConnectionCount(),
        limits.maxHandshakeCount(),
        ClientAdmission.DEFAULT_MAX_BUFFERED_BYTES,
        ClientAdmission.DEFAULT_IDLE_TIMEOUT_NS);
  }

  private static long parseHistoryBytes(String text) {
    long byteCount = text.matches("[0-9]{1,16}") ? Long.parseLong(text) : 0;
    if (byteCount < MIN_HISTORY_BYTES) {
      throw new IllegalArgumentException(
          "expected a number of bytes of at least " + MIN_HISTORY_BYTES + ", got '" + text + "'");
    }
    return byteCount;
  }

  private static Set<String> listHostNames(YamlSection root, String httpHost) {
    return Stream.concat(
            Stream.of("localhost", httpHost),
            readProxyNames(root).stream().map(name -> name.replaceFirst(":[0-9]+$", "")))
        .map(name -> name.toLowerCase(Locale.ROOT))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static Set<String> readProxyNames(YamlSection root) {
    return root.getList("http_host_names", String.class).stream()
        .map(name -> name.toLowerCase(Locale.ROOT))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static boolean isLoopback(Endpoint address) {
    try {
      return InetAddress.getByName(address.host()).isLoopbackAddress();
    } catch (UnknownHostException exception) {
      throw new UncheckedIOException(
          "the host name '" + address.host() + "' does not resolve", exception);
    }
  }

  private static String parseName(String text) {
    if (!ActorAddress.isValidId(text) || text.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "expected 1 to " + ActorAddress.MAX_ID_BYTES + " bytes without control characters");
    }
    return text;
  }

  private static Endpoint parseAddress(String text) {
    Endpoint address = Endpoint.parse(text);
    if (address.port() == 0) {
      throw new IllegalArgumentException("the port must be from 1 to 65535, got '" + text + "'");
    }
    if (!address.host().matches("[\\w.-]+|\\[[\\w:.%]+]")) {
      throw new IllegalArgumentException(
          "expected host:port or [IPv6 address]:port, got '" + text + "'");
    }
    return address;
  }

  private static Endpoint parseListenAddress(String text, boolean anyAddressAllowed) {
    Endpoint address = parseAddress(text);
    if (!isLoopback(address) && !anyAddressAllowed) {
      throw new IllegalArgumentException(
          address
              + " is not a loopback address, and without TLS anyone who reaches it can read and write; add a security section, or pass --insecure to accept that");
    }
    return address;
  }

  private static boolean isWildcard(Endpoint address) {
    return address.host().matches("0(\\.0){3}|\\[[0:]+]");
  }

  private static Application readApplication(YamlSection root) {
    if (!root.hasValue("application")) {
      List<ServiceLoader.Provider<Application>> providers =
          ServiceLoader.load(Application.class).stream().toList();
      if (providers.size() == 1) {
        return providers.getFirst().get();
      }
    }
    return root.getValue("application", Application::find);
  }

  private static Map<Endpoint, Endpoint> readDialAddresses(YamlSection section) {
    Map<Endpoint, Endpoint> addresses = new HashMap<>();
    for (String key : section.listKeys()) {
      addresses.put(
          section.getValue(key, text -> parseAddress(key)),
          section.getValue(key, ServerConfiguration::parseAddress));
    }
    return Map.copyOf(addresses);
  }
}
