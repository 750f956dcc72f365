package io.tieline.connectors;

import io.vertx.core.Vertx;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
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

  SSLContext createContext() throws IOException {
    TrustManager[] trustManagers = null;
    KeyManager[] keyManagers = null;
    Vertx vertx = Vertx.vertx();
    String description = caFile + " as a PEM certificate";
    try {
      if (caFile != null) {
        trustManagers =
            new PemTrustOptions()
                .addCertPath(caFile.toString())
                .getTrustManagerFactory(vertx)
                .getTrustManagers();
      }
      description = certificateFile + " and " + privateKeyFile + " as a PEM certificate and key";
      if (certificateFile != null && privateKeyFile != null) {
        keyManagers =
            new PemKeyCertOptions()
                .setCertPath(certificateFile.toString())
                .setKeyPath(privateKeyFile.toString())
                .getKeyManagerFactory(vertx)
                .getKeyManagers();
      }
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers, trustManagers, null);
      return context;
    } catch (Exception exception) {
      throw new IOException(
          "cannot read " + description + ": " + exception.getMessage(), exception);
    } finally {
      vertx.close();
    }
  }
}
