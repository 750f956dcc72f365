package io.tieline.client.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tieline.transport.PeerCertificates;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * What one end of a connection trusts and presents. A node presents a certificate whose common name
 * is the node's name; a client presents a token, and only over TLS. Immutable.
 */
public final class Credentials {
  /** For a cluster without TLS. */
  public static final Credentials NONE = new Credentials(null, null, null, "");

  private static final String PROTOCOL = "TLSv1.3";
  private static final int HANDSHAKE_BUFFER_BYTES = 1 << 16;
  private static final int HANDSHAKE_STEP_COUNT = 24;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  private final @Nullable SslContext dialContext;

  /** The JDK's HTTP client needs a context of the JDK's provider, which is built on demand. */
  private final @Nullable SslContextBuilder dialBuilder;

  private final @Nullable SslContext acceptContext;
  private final String token;

  private Credentials(
      @Nullable SslContextBuilder dialBuilder,
      @Nullable SslContext dialContext,
      @Nullable SslContext acceptContext,
      String token) {
    this.dialBuilder = dialBuilder;
    this.dialContext = dialContext;
    this.acceptContext = acceptContext;
    this.token = token;
  }

  /**
   * Returns a client's credentials; {@link #NONE} if both arguments are absent.
   *
   * @param caFile the PEM certificates to trust; null for the JDK's
   * @param token empty for none
   */
  public static Credentials forClient(@Nullable Path caFile, String token) throws IOException {
    if (caFile == null && token.isEmpty()) {
      return NONE;
    }
    if (!token.matches("[!-~]{0,512}")) {
      throw new IllegalArgumentException(
          "the token must be at most 512 printable ASCII characters without spaces");
    }
    SslContextBuilder dial = trustAuthority(createDialBuilder(), caFile);
    return new Credentials(dial, buildContext(dial), null, token);
  }

  /** Returns a node's credentials, from PEM files; the key is in PKCS #8. */
  public static Credentials forNode(Path caFile, Path certificateFile, Path privateKeyFile)
      throws IOException {
    String keyDescription =
        certificateFile
            + " and "
            + privateKeyFile
            + " are not a PEM certificate and an unencrypted PKCS #8 key";
    SslContextBuilder dial =
        loadFiles(
            keyDescription,
            () ->
                createDialBuilder()
                    .keyManager(readFile(certificateFile), readFile(privateKeyFile)));
    SslContextBuilder accept =
        SslContextBuilder.forServer(readFile(certificateFile), readFile(privateKeyFile))
            .clientAuth(ClientAuth.OPTIONAL);
    return new Credentials(
        dial,
        buildContext(trustAuthority(dial, caFile)),
        buildContext(trustAuthority(accept, caFile)),
        "");
  }

  private static SslContextBuilder createDialBuilder() {
    return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
  }

  private static SslContextBuilder trustAuthority(SslContextBuilder builder, @Nullable Path caFile)
      throws IOException {
    return caFile == null
        ? builder
        : loadFiles(
            caFile + " is not a PEM certificate", () -> builder.trustManager(readFile(caFile)));
  }

  private static SslContextBuilder loadFiles(
      String failureDescription, Callable<SslContextBuilder> loader) throws IOException {
    try {
      return loader.call();
    } catch (IOException exception) {
      throw exception;
    } catch (Exception exception) {
      throw new IOException(failureDescription, exception);
    }
  }

  private static InputStream readFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + ": expected a PEM file, got a directory");
    }
    return new ByteArrayInputStream(Files.readAllBytes(file));
  }

  /**
   * Uses BoringSSL where it is on the class path. The JDK's cryptography is slow until the
   * optimizing compiler has compiled it, which is long after a restarted node's handshakes.
   */
  private static SslContext buildContext(SslContextBuilder builder) throws IOException {
    return builder.sslProvider(SslContext.defaultClientProvider()).protocols(PROTOCOL).build();
  }

  /**
   * Runs a handshake of this node with itself in memory, as if dialled at {@code host}, and returns
   * its certificate. That finds a wrong key, authority, host name or validity at start, and loads
   * the TLS classes before the first dial.
   */
  public X509Certificate verifyOwnCertificate(String host) throws SSLException {
    if (dialContext == null || acceptContext == null) {
      throw new IllegalStateException("only a node has a certificate");
    }
    SSLEngine dialler = dialContext.newEngine(ByteBufAllocator.DEFAULT, host, 0);
    SSLEngine acceptor = acceptContext.newEngine(ByteBufAllocator.DEFAULT);
    ByteBuffer toAcceptor = ByteBuffer.allocate(HANDSHAKE_BUFFER_BYTES);
    ByteBuffer toDialler = ByteBuffer.allocate(HANDSHAKE_BUFFER_BYTES);
    try {
      for (int step = 0; step < HANDSHAKE_STEP_COUNT; step++) {
        advanceHandshake(dialler, toDialler, toAcceptor);
        advanceHandshake(acceptor, toAcceptor, toDialler);
      }
    } catch (SSLException exception) {
      throw new SSLException(PeerCertificates.findMessage(exception), exception);
    }
    return (X509Certificate) acceptor.getSession().getPeerCertificates()[0];
  }

  private static void advanceHandshake(SSLEngine engine, ByteBuffer input, ByteBuffer output)
      throws SSLException {
    engine.wrap(ByteBuffer.allocate(0), output);
    engine.unwrap(input.flip(), ByteBuffer.allocate(HANDSHAKE_BUFFER_BYTES));
    input.compact();
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
  }

  public boolean usesTls() {
    return dialContext != null;
  }

  /** Returns the token; empty for none. */
  public String getToken() {
    return token;
  }

  /** Creates an HTTP/1.1 client that trusts these credentials' authority. */
  public HttpClient createHttpClient() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (dialBuilder != null) {
      synchronized (dialBuilder) {
        try {
          builder.sslContext(
              ((JdkSslContext) dialBuilder.sslProvider(SslProvider.JDK).build()).context());
        } catch (SSLException exception) {
          throw new UncheckedIOException(exception);
        }
      }
    }
    return builder.build();
  }

  /** Starts a request that carries the token. */
  public HttpRequest.Builder createRequest(URI uri) {
    if (usesTls() && !"https".equalsIgnoreCase(uri.getScheme())) {
      throw new IllegalArgumentException("a token or CA file needs an https URL, got " + uri);
    }
    HttpRequest.Builder builder = HttpRequest.newBuilder(uri);
    return token.isEmpty() ? builder : builder.header("Authorization", "Bearer " + token);
  }

  public @Nullable SslContext getDialContext() {
    return dialContext;
  }

  public @Nullable SslContext getAcceptContext() {
    return acceptContext;
  }
}
