package io.tieline.devtools.local;

import io.tieline.admin.security.CertificateAuthority;
import io.tieline.admin.security.PrivateFiles;
import io.tieline.client.transport.Credentials;
import io.tieline.runtime.Role;
import io.tieline.server.security.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The {@code security} directory of a local cluster with TLS: its CA, its token file and {@code
 * admin.token}.
 */
final class LocalSecurity {
  private final Path directory;
  private final Path adminTokenFile;

  LocalSecurity(Path clusterDirectory) {
    directory = clusterDirectory.resolve("security");
    adminTokenFile = directory.resolve("admin.token");
  }

  /**
   * Creates the node's files beside its configuration, and returns the configuration's {@code
   * security} section.
   */
  Map<String, String> addNode(LocalNode node, String host) throws IOException {
    Path certificateFile = node.resolveConfigurationFile().resolveSibling("node.pem");
    Path keyFile = certificateFile.resolveSibling("node.key");
    Path tokenFile = directory.resolve(TokenFile.DEFAULT_NAME);
    CertificateAuthority.open(directory)
        .issueCertificate(
            node.name(),
            List.of(host, "localhost"),
            CertificateAuthority.DEFAULT_VALIDITY,
            certificateFile,
            keyFile);
    if (!Files.exists(adminTokenFile)) {
      PrivateFiles.writeText(
          adminTokenFile, TokenFile.addToken(tokenFile, "local-admin", Role.ADMIN));
    }
    return Map.of(
        "ca_file", directory.resolve(CertificateAuthority.CERTIFICATE_FILE).toString(),
        "certificate_file", certificateFile.toString(),
        "private_key_file", keyFile.toString(),
        "tokens_file", tokenFile.toString());
  }

  Credentials readAdminCredentials() throws IOException {
    return Credentials.forClient(
        directory.resolve(CertificateAuthority.CERTIFICATE_FILE),
        Files.readString(adminTokenFile).strip());
  }
}
