package io.tieline.connectors;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to a broker. A thread of its own writes, so acknowledgements and pings continue
 * while the reader waits for memory or for the rest of a large message. Any thread may send.
 */
final class MqttConnection implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MqttConnection.class);

  /** Applies to each read, not to a whole packet. */
  private static final int SILENCE_TIMEOUT_MS = 6_000;

  private static final long PING_INTERVAL_NS = 1_000_000_000L;
  private static final long IDLE_WAIT_MS = 100;
  private static final int INPUT_BUFFER_BYTES = 64 << 10;

  private final Socket socket = new Socket();

  // Guarded by the monitor.
  private final ByteArrayOutputStream unsentBytes = new ByteArrayOutputStream();
  private final MqttAcknowledgements acknowledgements =
      new MqttAcknowledgements(receipt ->
          sendPacket(
              MqttCodec.encodeAcknowledgement(
                  receipt.qos == 1 ? MqttCodec.PUBACK : MqttCodec.PUBREC, receipt.packetId)));

  /** Connects, with TLS unless {@code tls} is null, and returns what the broker sends. */
  DataInputStream openSocket(String host, int port, @Nullable SSLContext tls) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(SILENCE_TIMEOUT_MS);
    socket.connect(new InetSocketAddress(InetAddress.getByName(host), port), SILENCE_TIMEOUT_MS);
    Socket stream = socket;
    if (tls != null) {
      SSLSocket secure = (SSLSocket) tls.getSocketFactory().createSocket(socket, host, port, true);
      SSLParameters parameters = secure.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      secure.setSSLParameters(parameters);
      secure.startHandshake();
      stream = secure;
    }
    OutputStream output = stream.getOutputStream();
    Thread.ofPlatform().daemon().name("mqtt-writer").start(() -> writePackets(output));
    return new DataInputStream(
        new BufferedInputStream(stream.getInputStream(), INPUT_BUFFER_BYTES));
  }

  synchronized void sendPacket(byte[] packet) {
    unsentBytes.writeBytes(packet);
    notifyAll();
  }

  /** Records the arrival of a message, and returns the task that acknowledges it. */
  synchronized Runnable addMessage(MqttCodec.PublishHeader header) {
    if (header.qos() == 0) {
      return () -> {};
    }
    MqttAcknowledgements.Receipt receipt =
        acknowledgements.addMessage(header.packetId(), header.qos(), System.nanoTime());
    return () -> completeMessage(receipt);
  }

  private synchronized void completeMessage(MqttAcknowledgements.Receipt receipt) {
    acknowledgements.completeMessage(receipt, System.nanoTime());
  }

  private void writePackets(OutputStream output) {
    long nextPingNs = System.nanoTime() + PING_INTERVAL_NS;
    try {
      while (!socket.isClosed()) {
        output.write(takeUnsentBytes());
        if (System.nanoTime() - nextPingNs >= 0) {
          nextPingNs = System.nanoTime() + PING_INTERVAL_NS;
          output.write(MqttCodec.encodeEmptyPacket(MqttCodec.PINGREQ));
        }
      }
    } catch (IOException | InterruptedException exception) {
      // The reader fails too, after the broker's last packet, which may have the cause.
      LOGGER.debug("writing to the broker failed", exception);
    }
  }

  @SuppressWarnings("WaitNotInLoop") // An empty result is harmless.
  private synchronized byte[] takeUnsentBytes() throws InterruptedException {
    if (unsentBytes.size() == 0) {
      wait(IDLE_WAIT_MS);
    }
    acknowledgements.sendDueAcknowledgements(System.nanoTime());
    byte[] bytes = unsentBytes.toByteArray();
    unsentBytes.reset();
    return bytes;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
