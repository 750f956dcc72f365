package io.tieline.connectors;

import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The PEM files for an {@code mqtts} broker.
 *
 * @param caFile the certificates to trust; null for the JDK's
 * @param certificateFile the client's certificate; null for none
 * @param privateKeyFile that certificate's unencrypted key
 */
public record MqttTls(
    @Nullable Path caFile, @Nullable Path certificateFile, @Nullable Path privateKeyFile) {
  /** Trusts the JDK's authorities and presents no certificate. */
  public static final MqttTls DEFAULT = new MqttTls(null, null, null);

  public MqttTls {
    if ((certificateFile == null) != (privateKeyFile == null)) {
      throw new IllegalArgumentException(
          "a client certificate for the broker needs both its certificate file and its key file");
    }
  }

  /** Enables TLS with host name verification. It reads the files now, to report an invalid one. */
  void configureClient(Vertx vertx, NetClientOptions client) throws IOException {
    client.setSsl(true).setHostnameVerificationAlgorithm("HTTPS");
    String description = caFile + " as a PEM certificate";
    try {
      if (caFile != null) {
        PemTrustOptions trust = new PemTrustOptions().addCertValue(readFile(caFile));
        trust.getTrustManagerFactory(vertx);
        client.setTrustOptions(trust);
      }
      description = certificateFile + " and " + privateKeyFile + " as a PEM certificate and key";
      if (certificateFile != null && privateKeyFile != null) {
        PemKeyCertOptions key =
            new PemKeyCertOptions()
                .setCertValue(readFile(certificateFile))
                .setKeyValue(readFile(privateKeyFile));
        key.getKeyManagerFactory(vertx);
        client.setKeyCertOptions(key);
      }
    } catch (Exception exception) {
      throw SourceFailures.createFailure("read " + description, exception);
    }
  }

  private static Buffer readFile(Path file) throws IOException {
    return Buffer.buffer(Files.readAllBytes(file));
  }
}
