package io.tieline.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.admin.security.CertificateAuthority;
import io.tieline.runtime.Role;
import io.tieline.server.configuration.YamlSection;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeSecurityTest {
  private static final String HOST = "127.0.0.1";

  @TempDir Path directory;
  private final Instant authorityExpiry =
      Instant.now().plus(Duration.ofDays(5)).truncatedTo(ChronoUnit.SECONDS);

  @BeforeEach
  void createFiles() throws IOException {
    CertificateAuthority.open(directory)
        .issueCertificate(
            "node",
            List.of(HOST),
            Duration.ofDays(100),
            directory.resolve("node.pem"),
            directory.resolve("node.key"));
    TokenFile.addToken(directory.resolve("tokens.yaml"), "operator", Role.VIEWER);
    Files.writeString(
        directory.resolve("security.yaml"),
        "{ca_file: trusted.pem, certificate_file: node.pem, private_key_file: node.key, tokens_file: tokens.yaml}");
  }

  @Test
  void anAuthorityThatExpiresFirstSetsTheExpiry() throws Exception {
    assertThat(loadExpiry(createExpiringAuthority(directory))).isEqualTo(authorityExpiry);
  }

  @Test
  void renewedAndUnrelatedAuthoritiesDoNotLowerTheExpiry() throws Exception {
    String renewed = Files.readString(directory.resolve("ca.pem"));
    String unrelated = createExpiringAuthority(directory.resolve("other"));
    assertThat(loadExpiry(unrelated + createExpiringAuthority(directory) + renewed))
        .isEqualTo(
            ((X509CertificateHolder) readPem(directory.resolve("node.pem")))
                .getNotAfter()
                .toInstant());
  }

  @Test
  void keysAndCommentsInTheFilesAreIgnored() throws Exception {
    Path certificateFile = directory.resolve("node.pem");
    Files.writeString(
        certificateFile,
        Files.readString(directory.resolve("node.key")) + Files.readString(certificateFile));
    assertThat(loadExpiry("# Autorité\n" + createExpiringAuthority(directory) + "# end\n"))
        .isEqualTo(authorityExpiry);
  }

  private Instant loadExpiry(String trustedPem) throws IOException {
    Files.writeString(directory.resolve("trusted.pem"), trustedPem);
    return NodeSecurity.load(YamlSection.read(directory.resolve("security.yaml")), "node", HOST)
        .certificateExpiry();
  }

  /**
   * Returns a certificate with the authority's name and key that ends at {@link #authorityExpiry}.
   */
  private String createExpiringAuthority(Path authorityDirectory) throws Exception {
    CertificateAuthority.open(authorityDirectory);
    var original = (X509CertificateHolder) readPem(authorityDirectory.resolve("ca.pem"));
    var key =
        new JcaPEMKeyConverter()
            .getPrivateKey((PrivateKeyInfo) readPem(authorityDirectory.resolve("ca.key")));
    X509v3CertificateBuilder builder =
        new X509v3CertificateBuilder(
            original.getIssuer(),
            BigInteger.ONE,
            original.getNotBefore(),
            Date.from(authorityExpiry),
            original.getSubject(),
            original.getSubjectPublicKeyInfo());
    builder.addExtension(original.getExtension(Extension.basicConstraints));
    builder.addExtension(original.getExtension(Extension.subjectKeyIdentifier));
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }
    return text.toString();
  }

  private static Object readPem(Path file) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }
}
