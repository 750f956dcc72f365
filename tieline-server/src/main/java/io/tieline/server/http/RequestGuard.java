package io.tieline.server.http;

import io.netty.util.NetUtil;
import io.tieline.csv.CsvException;
import io.tieline.formats.ViewJson;
import io.tieline.runtime.Role;
import io.tieline.server.http.Route.Access;
import io.tieline.transport.ClientAdmission.Authenticator;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.HostAndPort;
import io.vertx.ext.web.RoutingContext;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides whether a request may proceed: by its origin, its host name and its token.
 *
 * <p>A browser lets any page send requests to loopback. It marks those of other origins with {@code
 * Origin} or {@code Sec-Fetch-Site}, WebSockets included. A page that points its own DNS name at
 * loopback counts as the same origin, but that name is then in {@code Host}.
 */
final class RequestGuard {
  private static final String ROLE_KEY = "role";
  private static final String CHECK_KEY = "check";
  private static final String BEARER_PREFIX = "Bearer ";
  private static final Pattern TOKEN_SUBPROTOCOL = Pattern.compile("tieline\\.token\\.([0-9a-f]+)");

  private final Authenticator authenticator;
  private final Set<String> hostNames;

  /** A proxy may replace {@code Host}, so its public names are configured: {@code name[:port]}. */
  private final Set<String> proxyHostNames;

  /**
   * {@code hostNames} are the lower-case DNS names that the node answers to; if it is empty, all
   * are.
   */
  RequestGuard(Authenticator authenticator, Set<String> hostNames, Set<String> proxyHostNames) {
    this.proxyHostNames = proxyHostNames;
    this.authenticator = authenticator;
    this.hostNames = hostNames;
  }

  /** Throws a 401 or 403 problem unless the request may have {@code access}. */
  void checkRequest(RoutingContext routing, Access access) {
    checkHost(routing.request());
    checkOrigin(routing.request(), access);
    if (access == Access.PUBLIC) {
      return;
    }
    Role role = authenticator.findRole(getToken(routing));
    if (role == null) {
      routing.response().putHeader("WWW-Authenticate", "Bearer");
      throw new HttpProblem(
          401,
          "unauthenticated",
          getToken(routing).isEmpty()
              ? "the node requires a token: 'Authorization: Bearer TOKEN'"
              : "the token is unknown or revoked");
    }
    routing.put(ROLE_KEY, role).put(CHECK_KEY, (Runnable) () -> checkRequest(routing, access));
    if (!grantsAccess(role, access)) {
      throw new HttpProblem(
          403,
          "forbidden",
          "the request needs the role "
              + ViewJson.formatName(access)
              + "; the token has the role "
              + ViewJson.formatName(role));
    }
  }

  /** Checks a request that needed a token again, because that token may have been revoked since. */
  static void repeatCheck(RoutingContext routing) {
    routing.<Runnable>get(CHECK_KEY).run();
  }

  /** Returns the role of a request that needed a token. */
  static Role getRole(RoutingContext routing) {
    return routing.get(ROLE_KEY);
  }

  /** Returns the name of the request's token; empty on a node without tokens. */
  String getTokenName(RoutingContext routing) {
    return authenticator.findName(getToken(routing));
  }

  /** Returns whether a token that was accepted earlier still has {@code access}. */
  boolean hasAccess(String token, Access access) {
    Role role = authenticator.findRole(token);
    return role != null && grantsAccess(role, access);
  }

  private static boolean grantsAccess(Role role, Access access) {
    return switch (access) {
      case PUBLIC, ANY_TOKEN -> true;
      case VIEWER -> role.includes(Role.VIEWER);
      case INGEST -> role.includes(Role.INGEST);
      case DISPATCHER -> role.includes(Role.DISPATCHER);
      case ADMIN -> role.includes(Role.ADMIN);
    };
  }

  /**
   * A browser cannot set {@code Authorization} on a WebSocket, so only there the token may be a
   * subprotocol or a query parameter.
   */
  static String getToken(RoutingContext routing) {
    String header = routing.request().getHeader(HttpHeaders.AUTHORIZATION);
    if (header != null && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return header.substring(BEARER_PREFIX.length()).strip();
    }
    if (!routing.request().canUpgradeToWebSocket()) {
      return "";
    }
    Matcher subprotocol =
        TOKEN_SUBPROTOCOL.matcher(
            String.join(",", routing.request().headers().getAll("Sec-WebSocket-Protocol")));
    return subprotocol.find() && subprotocol.group(1).length() % 2 == 0
        ? new String(HexFormat.of().parseHex(subprotocol.group(1)), StandardCharsets.UTF_8)
        : Parameters.getText(routing, "access_token");
  }

  private void checkHost(HttpServerRequest request) {
    HostAndPort authority = request.authority();
    if (hostNames.isEmpty() || authority == null) {
      return;
    }
    String host = authority.host().toLowerCase(Locale.ROOT);
    if (!hostNames.contains(host)
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)) {
      throw new HttpProblem(
          403,
          "unknown_host",
          "this node does not answer to the name "
              + CsvException.quoteText(host)
              + "; use its address, or add the name to http_host_names");
    }
  }

  private static boolean matchesOrigin(HttpServerRequest request, String origin, String host) {
    return origin.equalsIgnoreCase("https://" + host)
        || (!request.isSSL() && origin.equalsIgnoreCase("http://" + host));
  }

  private void checkOrigin(HttpServerRequest request, Access access) {
    String origin = request.getHeader(HttpHeaders.ORIGIN);
    boolean foreign;
    if (origin != null) {
      String host = Objects.requireNonNullElse(request.getHeader(HttpHeaders.HOST), "");
      foreign =
          !matchesOrigin(request, origin, host)
              && proxyHostNames.stream().noneMatch(name -> matchesOrigin(request, origin, name));
    } else {
      // A link from another page may open the console, which holds no data itself.
      String site = request.getHeader("Sec-Fetch-Site");
      foreign =
          access != Access.PUBLIC
              && site != null
              && !site.equals("same-origin")
              && !site.equals("none");
    }
    if (foreign) {
      throw new HttpProblem(
          403,
          "foreign_origin",
          "a page from another origin may not use this node; behind a reverse proxy, add its public name to http_host_names");
    }
  }
}
