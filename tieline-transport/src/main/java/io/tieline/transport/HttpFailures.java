package io.tieline.transport;

import java.net.ConnectException;
import java.net.ProtocolException;
import java.security.cert.CertPathBuilderException;

/**
 * Messages for failed HTTP requests to a node. The JDK's own are often null or name its internals.
 */
public final class HttpFailures {
  private static final int MAX_CAUSE_COUNT = 8;

  private HttpFailures() {}

  /** Returns {@code url} with the cause of {@code failure}. */
  public static String describeFailure(String url, Throwable failure) {
    return url + ": " + describeCause(failure);
  }

  public static String describeCause(Throwable failure) {
    Throwable cause = failure;
    for (int count = 0; cause != null && count < MAX_CAUSE_COUNT; count++) {
      if (cause instanceof ConnectException) {
        return "cannot connect; is a node running there?";
      }
      if (cause instanceof ProtocolException) {
        return "the answer is not HTTP; use the port of http_address, not of listen_address";
      }
      if (cause instanceof CertPathBuilderException) {
        return "the node's certificate is not from a trusted authority; use the cluster's CA file";
      }
      cause = cause.getCause();
    }
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }
}
