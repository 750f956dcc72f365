package io.tieline.server.rule;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * The private certificate authorities of webhooks. Every error is an {@link
 * IllegalArgumentException}.
 */
final class WebhookTrust {
  private static final int MAX_FILE_BYTES = 32 << 10;
  private static final Pattern CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[A-Za-z0-9+/=\\s]+-----END CERTIFICATE-----");

  private WebhookTrust() {}

  /** Returns only the certificates of a PEM file, so that a private key in it is not replicated. */
  static String readCertificates(Path file) {
    byte[] bytes;
    try (InputStream input = Files.newInputStream(file)) {
      bytes = input.readNBytes(MAX_FILE_BYTES + 1);
    } catch (IOException exception) {
      throw new IllegalArgumentException(file + " is not a readable file", exception);
    }
    if (bytes.length > MAX_FILE_BYTES) {
      throw new IllegalArgumentException(file + " exceeds " + MAX_FILE_BYTES + " bytes");
    }
    String pem =
        CERTIFICATE
            .matcher(new String(bytes, US_ASCII))
            .results()
            .map(match -> match.group() + "\n")
            .collect(Collectors.joining());
    try {
      createContext(pem);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(file + " is not a PEM certificate", exception);
    }
    return pem;
  }

  /** Returns a context that trusts only the certificates in {@code pem}. */
  static SSLContext createContext(String pem) {
    try {
      SslContextBuilder builder =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(new ByteArrayInputStream(pem.getBytes(US_ASCII)));
      return ((JdkSslContext) builder.build()).context();
    } catch (SSLException exception) {
      throw new IllegalArgumentException("invalid webhook certificates", exception);
    }
  }
}
