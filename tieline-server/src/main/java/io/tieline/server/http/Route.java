package io.tieline.server.http;

import io.vertx.core.Future;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.util.function.Function;

/**
 * One operation of the HTTP interface.
 *
 * @param path as in the OpenAPI file. {@code {id}} and {@code {file}} match the rest of the path;
 *     other variables match one segment
 * @param handler sends the response, or throws or fails with an {@link HttpProblem}
 */
public record Route(
    HttpMethod method, String path, Access access, Function<RoutingContext, Future<?>> handler) {
  /** Who may call an operation. Without TLS, everyone is an administrator. */
  public enum Access {
    PUBLIC,
    ANY_TOKEN,
    VIEWER,
    INGEST,
    DISPATCHER,
    ADMIN
  }

  public static Route createGet(
      String path, Access access, Function<RoutingContext, Future<?>> handler) {
    return new Route(HttpMethod.GET, path, access, handler);
  }

  String toRegex() {
    return path.replace(".", "\\.")
        // A browser removes the segments "." and "..", so it must encode the slash before such an
        // id.
        .replace("{type}/{id}", "{type}(?:/|%2[Ff]){id}")
        .replace("{id}", ".+")
        .replace("{file}", ResourceHandler.FILE_PATTERN)
        .replaceAll("\\{[a-z]+}", "[^/]+");
  }
}
