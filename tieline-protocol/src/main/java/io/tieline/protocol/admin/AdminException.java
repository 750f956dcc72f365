package io.tieline.protocol.admin;

/** An administrative request or operation failed, and repeating it may succeed. */
public final class AdminException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public AdminException(String message) {
    super(message);
  }
}
