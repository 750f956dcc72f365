package io.tieline.admin.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * A cluster's own certificate authority: {@code ca.pem} and {@code ca.key} in one directory. Keys
 * are ECDSA P-256.
 */
public final class CertificateAuthority {
  public static final String CERTIFICATE_FILE = "ca.pem";
  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(825);
  private static final String KEY_FILE = "ca.key";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  /**
   * Loads the authority in {@code directory}, and creates one only if both of its files are absent.
   */
  public static CertificateAuthority open(Path directory) throws IOException {
    Path certificateFile = Files.createDirectories(directory).resolve(CERTIFICATE_FILE);
    Path keyFile = directory.resolve(KEY_FILE);
    if (!Files.exists(certificateFile) && !Files.exists(keyFile)) {
      KeyPair keys = generateKeys();
      X500Name name = createName("Tieline CA " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys, AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(
                  Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
      writeFiles(builder, keys.getPrivate(), keys.getPrivate(), certificateFile, keyFile);
    }
    return new CertificateAuthority(
        readPem(certificateFile, X509CertificateHolder.class),
        new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class)));
  }

  /**
   * Writes a new key and a certificate for the node {@code nodeName}, which is dialled as any of
   * {@code hosts}.
   */
  public void issueCertificate(
      String nodeName, List<String> hosts, Duration validity, Path certificateFile, Path keyFile)
      throws IOException {
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubject(), createName(nodeName), keys, validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                createExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(
                    hosts.stream()
                        .map(CertificateAuthority::createHostName)
                        .toArray(GeneralName[]::new)));
    writeFiles(builder, key, keys.getPrivate(), certificateFile, keyFile);
  }

  private static GeneralName createHostName(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host.replaceAll("[\\[\\]]", ""));
    }
    if (!host.matches("[A-Za-z0-9][A-Za-z0-9.-]*")) {
      throw new IllegalArgumentException(
          "expected a host name or an IP address without a port, got '" + host + "'");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, new DERUTF8String(commonName)).build();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity) throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(validity).minus(CLOCK_TOLERANCE)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            createExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static JcaX509ExtensionUtils createExtensionUtils() {
    try {
      return new JcaX509ExtensionUtils();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK has no SHA-1 digest for key identifiers", exception);
    }
  }

  private static KeyPair generateKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK cannot generate P-256 keys", exception);
    }
  }

  private static void writeFiles(
      X509v3CertificateBuilder builder,
      PrivateKey issuerKey,
      PrivateKey subjectKey,
      Path certificateFile,
      Path keyFile)
      throws IOException {
    try {
      byte[] encoded =
          builder
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
              .getEncoded();
      // A full disk must not leave the new key beside the former certificate.
      FileReplacer.replaceFile(
          certificateFile,
          path -> {
            Files.writeString(path, formatPem("CERTIFICATE", encoded));
            PrivateFiles.writeText(keyFile, formatPem("PRIVATE KEY", subjectKey.getEncoded()));
          });
    } catch (OperatorCreationException exception) {
      throw new IOException(KEY_FILE + " is not an ECDSA key", exception);
    }
  }

  private static String formatPem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (Reader reader = Files.newBufferedReader(file);
        PEMParser parser = new PEMParser(reader)) {
      Object content = parser.readObject();
      if (!type.isInstance(content)) {
        throw new IOException(file + " is not the PEM file that 'tieline security' wrote");
      }
      return type.cast(content);
    }
  }
}
