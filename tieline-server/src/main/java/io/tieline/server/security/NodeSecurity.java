package io.tieline.server.security;

import io.tieline.client.transport.Credentials;
import io.tieline.server.configuration.YamlSection;
import io.tieline.transport.PeerCertificates;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/**
 * The {@code security} section of a node's configuration. TLS and tokens come together: either
 * alone would leave the binary port open to anyone.
 *
 * @param certificateExpiry when the node's certificate or one of its issuers stops being valid
 */
public record NodeSecurity(
    Credentials credentials,
    TokenFile tokens,
    Path certificateFile,
    Path privateKeyFile,
    Instant certificateExpiry) {
  /**
   * Loads the files, and checks that other nodes will accept the certificate for {@code nodeName}
   * at {@code host}.
   */
  public static NodeSecurity load(YamlSection section, String nodeName, String host)
      throws IOException {
    section.checkKeys("ca_file", "certificate_file", "private_key_file", "tokens_file");
    Path certificateFile = getReadableFile(section, "certificate_file");
    Path privateKeyFile = getReadableFile(section, "private_key_file");
    Path caFile = getReadableFile(section, "ca_file");
    Credentials credentials = Credentials.forNode(caFile, certificateFile, privateKeyFile);
    try {
      X509Certificate certificate = credentials.verifyOwnCertificate(host);
      String certifiedName = PeerCertificates.getCommonName(certificate);
      if (!certifiedName.equals(nodeName)) {
        throw section.createError(
            "certificate_file",
            "the certificate is for node '"
                + certifiedName
                + "', but this node is '"
                + nodeName
                + "'");
      }
      return new NodeSecurity(
          credentials,
          new TokenFile(getReadableFile(section, "tokens_file")),
          certificateFile,
          privateKeyFile,
          CertificateChain.readExpiry(certificate, certificateFile, caFile));
    } catch (SSLException exception) {
      IllegalArgumentException error =
          section.createError(
              "certificate_file",
              "other nodes would refuse this certificate and key at "
                  + host
                  + ": "
                  + exception.getMessage());
      throw dependsOnClock(exception)
          ? new UncheckedIOException(
              "a certificate is not valid at this machine's time, %s: %s"
                  .formatted(Instant.now(), error.getMessage()),
              exception)
          : error;
    }
  }

  /** Such a failure can end by itself, because a machine may boot with a wrong clock. */
  private static boolean dependsOnClock(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(cause ->
            cause instanceof CertificateNotYetValidException
                || cause instanceof CertificateExpiredException);
  }

  private static Path getReadableFile(YamlSection section, String key) {
    Path file = section.getPath(key);
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw section.createError(key, file + " is not a readable file");
    }
    return file;
  }
}
