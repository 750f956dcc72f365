package io.tieline.runtime.wire;

/**
 * Bytes from a peer or a disk do not follow the format. The transport closes the connection that
 * delivered them.
 */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}
