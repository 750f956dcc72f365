package io.tieline.connectors.sink;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.eclipse.milo.opcua.stack.core.UaException;
import org.eclipse.milo.opcua.stack.core.security.CertificateManager;
import org.eclipse.milo.opcua.stack.core.security.CertificateQuarantine;
import org.eclipse.milo.opcua.stack.core.security.CertificateValidator;
import org.eclipse.milo.opcua.stack.core.security.DefaultCertificateGroup;
import org.eclipse.milo.opcua.stack.core.security.DefaultCertificateManager;
import org.eclipse.milo.opcua.stack.core.security.DefaultServerCertificateValidator;
import org.eclipse.milo.opcua.stack.core.security.MemoryCertificateQuarantine;
import org.eclipse.milo.opcua.stack.core.security.MemoryTrustListManager;
import org.eclipse.milo.opcua.stack.core.util.CertificateUtil;
import org.jspecify.annotations.Nullable;

/** The OPC UA server's certificate and key, and the certificates of the clients that it trusts. */
public final class OpcUaCertificates {
  private static final int MIN_KEY_BITS = 2_048;
  private static final int MAX_KEY_BITS = 4_096;

  private final List<X509Certificate> chain;
  private final PrivateKey privateKey;
  private final String applicationUri;
  private final List<X509Certificate> trustedClients;

  /** Reads PEM files. Without {@code trustedClientsFile}, only the login identifies a client. */
  public OpcUaCertificates(Path certificateFile, Path keyFile, @Nullable Path trustedClientsFile)
      throws IOException {
    chain = readCertificates(certificateFile);
    privateKey = readPrivateKey(keyFile);
    if (!(getCertificate().getPublicKey() instanceof RSAKey publicKey)
        || publicKey.getModulus().bitLength() < MIN_KEY_BITS
        || publicKey.getModulus().bitLength() > MAX_KEY_BITS) {
      throw new IllegalArgumentException(
          certificateFile + " must have an RSA key of 2048 to 4096 bits");
    }
    if (!(privateKey instanceof RSAKey key) || !key.getModulus().equals(publicKey.getModulus())) {
      throw new IllegalArgumentException(keyFile + " is not the key of " + certificateFile);
    }
    applicationUri =
        CertificateUtil.getSanUri(getCertificate())
            .orElseThrow(() ->
                new IllegalArgumentException(
                    certificateFile
                        + " needs a URI among its subject alternative names, such as"
                        + " URI:urn:example:tieline"));
    trustedClients = trustedClientsFile == null ? List.of() : readCertificates(trustedClientsFile);
  }

  X509Certificate getCertificate() {
    return chain.getFirst();
  }

  String getApplicationUri() {
    return applicationUri;
  }

  List<String> listHosts() {
    return Stream.concat(
            CertificateUtil.getSanDnsNames(getCertificate()).stream(),
            CertificateUtil.getSanIpAddresses(getCertificate()).stream())
        .toList();
  }

  CertificateManager createManager() {
    MemoryTrustListManager trustList = new MemoryTrustListManager();
    trustList.setTrustedCertificates(trustedClients);
    CertificateQuarantine quarantine = new MemoryCertificateQuarantine();
    CertificateValidator validator =
        trustedClients.isEmpty()
            ? (clientChain, uri, hosts) -> {}
            : new DefaultServerCertificateValidator(trustList, quarantine);
    return new DefaultCertificateManager(
        DefaultCertificateGroup.forIdentity(
            new KeyPair(getCertificate().getPublicKey(), privateKey),
            chain.toArray(X509Certificate[]::new),
            trustList,
            quarantine,
            validator));
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    String message = file + " has no X.509 certificate in PEM or DER";
    try {
      List<X509Certificate> certificates =
          CertificateUtil.decodeCertificates(Files.readAllBytes(file));
      if (certificates.isEmpty()) {
        throw new IllegalArgumentException(message);
      }
      return certificates;
    } catch (UaException exception) {
      throw new IllegalArgumentException(message, exception);
    }
  }

  private static PrivateKey readPrivateKey(Path file) throws IOException {
    try (Reader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1);
        PEMParser parser = new PEMParser(reader)) {
      return new JcaPEMKeyConverter()
          .getPrivateKey(
              switch (parser.readObject()) {
                case PrivateKeyInfo key -> key;
                case PEMKeyPair pair -> pair.getPrivateKeyInfo();
                case null, default ->
                    throw new IllegalArgumentException(
                        file + " must start with an unencrypted private key in PEM");
              });
    }
  }
}
