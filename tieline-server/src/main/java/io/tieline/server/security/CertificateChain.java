package io.tieline.server.security;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/** The validity of a certificate together with its issuers. */
final class CertificateChain {
  private CertificateChain() {}

  /**
   * Returns when {@code certificate} or one of its issuers in {@code pemFiles} expires. Of several
   * certificates for one issuer, as after a renewal, the one that lasts longest counts.
   */
  static Instant readExpiry(X509Certificate certificate, Path... pemFiles) throws IOException {
    List<X509Certificate> candidates = new ArrayList<>();
    for (Path file : pemFiles) {
      try (PemReader reader =
          new PemReader(Files.newBufferedReader(file, StandardCharsets.ISO_8859_1))) {
        for (PemObject block; (block = reader.readPemObject()) != null; ) {
          if (block.getType().equals("CERTIFICATE")) {
            candidates.add(
                new JcaX509CertificateConverter()
                    .getCertificate(new X509CertificateHolder(block.getContent())));
          }
        }
      } catch (CertificateException exception) {
        throw new IOException(file + " is not a PEM certificate", exception);
      }
    }
    return computeExpiry(certificate, candidates);
  }

  private static Instant computeExpiry(
      X509Certificate certificate, List<X509Certificate> candidates) {
    List<X509Certificate> issuers =
        candidates.stream().filter(issuer -> isIssuedBy(certificate, issuer)).toList();
    List<X509Certificate> remaining =
        candidates.stream().filter(other -> !issuers.contains(other)).toList();
    Instant expiry = certificate.getNotAfter().toInstant();
    return issuers.stream()
        .map(issuer -> computeExpiry(issuer, remaining))
        .max(Comparator.naturalOrder())
        .filter(expiry::isAfter)
        .orElse(expiry);
  }

  private static boolean isIssuedBy(X509Certificate certificate, X509Certificate issuer) {
    if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
      return false;
    }
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException exception) {
      return false;
    }
  }
}
