package io.tieline.connectors;

import com.hivemq.client.mqtt.MqttClientSslConfig;
import com.hivemq.client.mqtt.MqttClientSslConfigBuilder;
import io.vertx.core.Vertx;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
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

  MqttClientSslConfig loadConfiguration() throws IOException {
    MqttClientSslConfigBuilder builder = MqttClientSslConfig.builder();
    Vertx vertx = Vertx.vertx();
    String description = caFile + " as a PEM certificate";
    try {
      if (caFile != null) {
        builder =
            builder.trustManagerFactory(
                new PemTrustOptions().addCertPath(caFile.toString()).getTrustManagerFactory(vertx));
      }
      description = certificateFile + " and " + privateKeyFile + " as a PEM certificate and key";
      if (certificateFile != null && privateKeyFile != null) {
        builder =
            builder.keyManagerFactory(
                new PemKeyCertOptions()
                    .setCertPath(certificateFile.toString())
                    .setKeyPath(privateKeyFile.toString())
                    .getKeyManagerFactory(vertx));
      }
      return builder.build();
    } catch (Exception exception) {
      throw new IOException(
          "cannot read " + description + ": " + exception.getMessage(), exception);
    } finally {
      vertx.close();
    }
  }
}
