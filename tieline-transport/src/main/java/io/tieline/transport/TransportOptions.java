package io.tieline.transport;

import io.tieline.client.transport.Credentials;
import io.tieline.protocol.runtime.Endpoint;
import java.util.Map;
import java.util.function.Consumer;

/**
 * How a {@link NettyLoop} identifies itself and dials.
 *
 * @param nodeName empty for a client
 * @param site may be empty for a client
 * @param dialAddresses the address to dial in place of an advertised address
 * @param failureHandler receives an exception that escaped from a callback; the loop runs no
 *     callback afterwards
 */
public record TransportOptions(
    String nodeName,
    String site,
    Map<Endpoint, Endpoint> dialAddresses,
    Consumer<Throwable> failureHandler,
    Credentials credentials) {
  /** Creates options without TLS. */
  public TransportOptions(
      String nodeName,
      String site,
      Map<Endpoint, Endpoint> dialAddresses,
      Consumer<Throwable> failureHandler) {
    this(nodeName, site, dialAddresses, failureHandler, Credentials.NONE);
  }

  public TransportOptions withCredentials(Credentials newCredentials) {
    return new TransportOptions(nodeName, site, dialAddresses, failureHandler, newCredentials);
  }

  public static TransportOptions forClient(String site, Consumer<Throwable> failureHandler) {
    return new TransportOptions("", site, Map.of(), failureHandler);
  }
}
