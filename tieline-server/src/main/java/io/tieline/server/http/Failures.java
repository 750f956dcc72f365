package io.tieline.server.http;

import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.tieline.csv.CsvException;
import io.vertx.core.http.HttpClosedException;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.HttpException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns every kind of failed request into a problem response. */
final class Failures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Failures.class);
  private static final long DRAIN_TIMEOUT_MS = 10_000;

  private Failures() {}

  static HttpProblem createUnknownPath(RoutingContext request) {
    return new HttpProblem(
        404,
        "unknown_path",
        "there is nothing at "
            + CsvException.quoteText(request.request().path())
            + "; /v1/openapi.yaml lists the paths");
  }

  /**
   * Throws a 405 problem unless the request has the method {@code expected}, or HEAD in place of
   * GET.
   */
  static void checkMethod(RoutingContext routing, HttpMethod expected) {
    HttpMethod method = routing.request().method();
    boolean isGet = expected.equals(HttpMethod.GET);
    if (!method.equals(expected) && !(isGet && method.equals(HttpMethod.HEAD))) {
      routing.response().putHeader(HttpHeaders.ALLOW, isGet ? "GET, HEAD" : expected.name());
      throw new HttpProblem(
          405,
          "method_not_allowed",
          "this path takes " + expected.name() + ", got " + CsvException.quoteText(method.name()));
    }
  }

  /** Clients reset connections and fail handshakes all the time, so these are not warnings. */
  static void logConnectionFailure(Throwable failure) {
    LOGGER.debug("HTTP connection failed", failure);
  }

  /** Answers a request whose handler failed or that no route matched. */
  static void handleFailure(RoutingContext routing) {
    HttpServerResponse response = routing.response();
    if (response.closed() || response.ended() || routing.failure() instanceof HttpClosedException) {
      return;
    }
    HttpServerRequest request = routing.request();
    HttpProblem problem = toProblem(routing);
    if (response.headWritten()) {
      request.connection().close();
      return;
    }
    boolean hasUnreadBody =
        !request.isEnded()
            && (request.headers().contains(HttpHeaders.TRANSFER_ENCODING)
                || request.headers().contains(HttpHeaders.CONTENT_LENGTH));
    if (hasUnreadBody) {
      // Closing with unread input resets the connection, and a client that is still sending would
      // lose the response.
      response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
      long timerId =
          routing.vertx().setTimer(DRAIN_TIMEOUT_MS, ignored -> request.connection().close());
      request
          .handler(chunk -> {})
          .exceptionHandler(cause -> {})
          .endHandler(ignored -> {
            routing.vertx().cancelTimer(timerId);
            request.connection().close();
          })
          .resume();
    }
    Responses.sendProblem(response, problem);
  }

  private static HttpProblem toProblem(RoutingContext routing) {
    Throwable failure = routing.failure();
    if (failure instanceof HttpProblem problem) {
      return problem;
    }
    int status =
        failure instanceof HttpException exception
            ? exception.getStatusCode()
            : routing.statusCode();
    if (status == 404) {
      return createUnknownPath(routing);
    }
    if (status >= 400 && status < 500) {
      return new HttpProblem(
          status, "invalid_request", "the request's Host header, path or query is malformed");
    }
    LOGGER.error("request to {} failed", CsvException.quoteText(routing.request().path()), failure);
    return new HttpProblem(
        500, "internal_error", "the request failed; the node's log has the cause");
  }

  /** Answers bytes that are not an HTTP request. */
  static void handleInvalidRequest(HttpServerRequest request) {
    HttpProblem problem =
        switch (request.decoderResult().cause()) {
          case TooLongHttpLineException _ ->
              new HttpProblem(414, "invalid_request", "the request line is too long");
          case TooLongHttpHeaderException _ ->
              new HttpProblem(431, "invalid_request", "the headers are too long");
          case null, default ->
              new HttpProblem(400, "invalid_request", "the request is not valid HTTP/1.1");
        };
    Responses.sendProblem(request.response(), problem)
        .onComplete(ignored -> request.connection().close());
  }
}
