package io.tieline.server.http;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Serves class path resources from memory. Vert.x's own handler would also serve the working
 * directory.
 */
final class ResourceHandler {
  /**
   * A file with an extension, below directories that have none or are a version; so no {@code ..}
   * and no directory listing.
   */
  static final String FILE_PATTERN =
      "(?!v1/)(?:[\\w-]+/|[0-9][0-9.]*/){0,4}[\\w-][\\w.-]*\\.[a-z][a-z0-9]*";

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src 'self' data:; style-src 'self' 'unsafe-inline'; frame-ancestors 'none'";

  private final Map<String, Buffer> resources = new HashMap<>();

  /** Sends one of the application's console files, or one of a library that it has as a WebJar. */
  Future<?> sendConsoleFile(RoutingContext request) {
    String path = request.request().path();
    return sendResource(
        request, (path.startsWith("/webjars/") ? "META-INF/resources" : "console") + path);
  }

  /** Sends the resource {@code name}, or throws a 404 problem. */
  Future<?> sendResource(RoutingContext request, String name) {
    Buffer content = resources.computeIfAbsent(name, ignored -> loadResource(request, name));
    String type =
        Objects.requireNonNullElse(
            MimeMapping.mimeTypeForFilename(name), "application/octet-stream");
    return request
        .response()
        .putHeader(
            HttpHeaders.CONTENT_TYPE, type.startsWith("text/") ? type + "; charset=utf-8" : type)
        .putHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
        .end(content);
  }

  private static Buffer loadResource(RoutingContext request, String name) {
    try (InputStream input = ResourceHandler.class.getClassLoader().getResourceAsStream(name)) {
      if (input == null) {
        throw Failures.createUnknownPath(request);
      }
      return Buffer.buffer(input.readAllBytes());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
