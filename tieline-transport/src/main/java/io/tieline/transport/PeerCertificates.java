package io.tieline.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.cert.X509Certificate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Relates a TLS session to the name that a peer states in its handshake. */
public final class PeerCertificates {
  private PeerCertificates() {}

  /** Returns the subject's common name, or the empty string. */
  public static String getCommonName(X509Certificate certificate) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .filter(part -> part.getType().equalsIgnoreCase("CN"))
              .map(part -> part.getValue().toString())
              .findFirst()
              .orElse("");
    } catch (InvalidNameException exception) {
      return "";
    }
  }

  /**
   * Returns why the peer on {@code channel} is refused, or the empty string. An empty {@code
   * nodeName} is a client.
   */
  static String findRefusal(Channel channel, String nodeName) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      return "the node requires TLS; give its CA file and a token";
    }
    if (nodeName.isEmpty()) {
      return "";
    }
    try {
      String certifiedName =
          getCommonName((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
      return certifiedName.equals(nodeName)
          ? ""
          : "node '" + nodeName + "' has the certificate of '" + certifiedName + "'";
    } catch (SSLPeerUnverifiedException exception) {
      return "node '" + nodeName + "' has no certificate from this cluster's CA";
    }
  }

  /** Returns the cause of a failure in the TLS layer, or the empty string for any other failure. */
  static String describeTlsFailure(Throwable failure) {
    Throwable cause = failure.getCause() instanceof SSLException inner ? inner : failure;
    if (cause instanceof NotSslRecordException) {
      return "the peer does not use TLS";
    }
    // A write to a socket that the peer has closed is reported as an SSLException.
    boolean socketFailed =
        cause.getCause() instanceof IOException inner && !(inner instanceof SSLException);
    return cause instanceof SSLException && !socketFailed
        ? "TLS failed: " + findMessage(cause)
        : "";
  }

  /** BoringSSL's engine wraps the reason for which a certificate or key was refused. */
  public static String findMessage(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    if (message.equals("General OpenSslEngine problem") && failure.getCause() != null) {
      return findMessage(failure.getCause());
    }
    return message.contains("KEY_VALUES_MISMATCH")
        ? "the private key is not the certificate's signature key"
        : message;
  }
}
