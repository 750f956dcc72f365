package io.tieline.protocol.runtime;

/** The address of a node's binary protocol port. */
public record Endpoint(String host, int port) {
  /** Parses {@code host:port}. */
  public static Endpoint parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    String port = text.substring(separatorIndex + 1);
    if (separatorIndex <= 0 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65_535) {
      throw new IllegalArgumentException(
          "address must have the form host:port, got '" + text + "'");
    }
    return new Endpoint(text.substring(0, separatorIndex), Integer.parseInt(port));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
