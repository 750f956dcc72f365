package io.tieline.server.http;

/** Ends a request with an {@code application/problem+json} response. */
public final class HttpProblem extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String reason;

  /**
   * @param reason a stable snake_case code for programs
   * @param detail the cause, for people
   */
  public HttpProblem(int status, String reason, String detail) {
    super(detail, null, false, false);
    this.status = status;
    this.reason = reason;
  }

  public static HttpProblem createInvalidParameter(String detail) {
    return new HttpProblem(400, "invalid_parameter", detail);
  }

  public int getStatus() {
    return status;
  }

  public String getReason() {
    return reason;
  }
}
