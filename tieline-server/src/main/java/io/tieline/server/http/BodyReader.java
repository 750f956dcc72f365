package io.tieline.server.http;

import io.tieline.csv.CsvException;
import io.tieline.runtime.HeapBudget;
import io.tieline.runtime.HeapShare;
import io.tieline.runtime.MemoryBudget;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Receives request bodies within one memory budget. Bytes count from their arrival until the
 * response ends, so a slow sender holds only what it has sent. Small bodies have a reserve that
 * large ones cannot use. Bodies and what is parsed from them also share a part of the heap.
 */
final class BodyReader {
  static final int MAX_BODY_BYTES = 16 << 20;
  private static final int SMALL_BODY_BYTES = 2 << 20;
  private static final long LARGE_BUDGET_BYTES = 34 << 20;
  private static final long TOTAL_BUDGET_BYTES = 48 << 20;
  private static final int DECOMPRESSED_CHUNK_BYTES = 64 << 10;
  private static final int CHUNK_OVERHEAD_BYTES = 64;

  /** Chunks are merged up to this size, so that their overhead does not count against a body. */
  private static final int MAX_MERGED_CHUNK_BYTES = 1024;

  static final long TIMEOUT_MS = 120_000;

  private final MemoryBudget memory;
  private long heldBytes;

  BodyReader(HeapBudget heap) {
    memory = heap.createBudget(HeapShare.REQUESTS, 4L * SMALL_BODY_BYTES);
  }

  /** A complete body. Its chunks are unpooled copies on the heap, and reading drops them. */
  static final class Body extends InputStream {
    private final ArrayDeque<Buffer> chunks = new ArrayDeque<>();
    private final MemoryBudget.Account account;
    private final long limitBytes;
    private int length;
    private long heldBytes;
    private int chunkOffset;
    private int readBytes;

    Body(MemoryBudget memory) {
      account = memory.openAccount();
      limitBytes = memory.getAccountLimitBytes();
    }

    int getLength() {
      return length;
    }

    /** Reserves memory until the response ends, or throws a 413 or 503 problem. */
    void reserveBytes(long byteCount) {
      if (account.tryReserveBytes(byteCount)) {
        return;
      }
      throw account.getReservedBytes() + byteCount <= limitBytes
          ? createOverloaded()
          : new HttpProblem(
              413,
              "body_too_large",
              "the body and its events need more than the "
                  + (limitBytes >> 20)
                  + " MiB that this node's heap has for a request; split it, or use 'tieline ingest'");
    }

    /** Replaces the gzip data of an unread body by its content, under the same limits. */
    void decompress() {
      List<Buffer> decompressedChunks = new ArrayList<>();
      int decompressedLength = 0;
      try (InputStream content = new StrictGzipStream(this)) {
        for (byte[] bytes; (bytes = content.readNBytes(DECOMPRESSED_CHUNK_BYTES)).length > 0; ) {
          decompressedLength += bytes.length;
          if (decompressedLength > MAX_BODY_BYTES) {
            throw createTooLarge("decompressed body");
          }
          reserveBytes(bytes.length);
          decompressedChunks.add(Buffer.buffer(bytes));
        }
      } catch (IOException exception) {
        throw new HttpProblem(
            400,
            "invalid_body",
            "Content-Encoding is gzip, but the body is truncated or is not gzip data");
      }
      chunks.clear();
      chunks.addAll(decompressedChunks);
      chunkOffset = 0;
      readBytes = 0;
      length = decompressedLength;
    }

    /** Returns how often {@code character} occurs in a body that is still unread. */
    int countCharacter(char character) {
      int count = 0;
      for (Buffer chunk : chunks) {
        // Buffer.getByte costs more than parsing the byte, so each chunk is copied.
        for (byte value : chunk.getBytes()) {
          count += value == character ? 1 : 0;
        }
      }
      return count;
    }

    @Override
    public int available() {
      return length - readBytes;
    }

    @Override
    public int read() {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : single[0] & 0xFF;
    }

    @Override
    public int read(byte[] destination, int offset, int maxCount) {
      while (!chunks.isEmpty() && chunkOffset == chunks.element().length()) {
        chunks.remove();
        chunkOffset = 0;
      }
      if (chunks.isEmpty()) {
        return maxCount == 0 ? 0 : -1;
      }
      int count = Math.min(maxCount, chunks.element().length() - chunkOffset);
      chunks.element().getBytes(chunkOffset, chunkOffset + count, destination, offset);
      chunkOffset += count;
      readBytes += count;
      return count;
    }
  }

  /**
   * Reads the body and passes it to {@code handler}. The memory counts until the handler's future
   * completes.
   */
  Future<?> readBody(RoutingContext routing, Function<Body, Future<?>> handler) {
    HttpServerRequest request = routing.request();
    String declaredLength = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    if (declaredLength != null && Long.parseLong(declaredLength) > MAX_BODY_BYTES) {
      throw createTooLarge("body");
    }
    String transferCoding =
        String.join(", ", request.headers().getAll(HttpHeaders.TRANSFER_ENCODING));
    if (!transferCoding.isEmpty() && !transferCoding.equalsIgnoreCase("chunked")) {
      throw new HttpProblem(
          501,
          "unsupported_transfer_encoding",
          "Transfer-Encoding is "
              + CsvException.quoteText(transferCoding)
              + "; only chunked is supported");
    }
    Body body = new Body(memory);
    Promise<Body> complete = Promise.promise();
    Vertx vertx = routing.vertx();
    long timerId =
        vertx.setTimer(
            TIMEOUT_MS,
            ignored ->
                complete.tryFail(
                    new HttpProblem(
                        408, "timeout", "the body did not arrive within " + TIMEOUT_MS + " ms")));
    request.handler(chunk -> appendChunk(body, chunk, complete));
    request.endHandler(ignored -> complete.tryComplete(body));
    request.exceptionHandler(cause ->
        complete.tryFail(
            new HttpProblem(400, "invalid_body", "the body is incomplete: " + cause.getMessage())));
    if (request.version() != HttpVersion.HTTP_1_0
        && "100-continue".equalsIgnoreCase(request.getHeader(HttpHeaders.EXPECT))) {
      request.response().writeContinue();
    }
    return complete
        .future()
        .andThen(ignored -> vertx.cancelTimer(timerId))
        .compose(received -> handler.apply(received).mapEmpty())
        .andThen(ignored -> {
          heldBytes -= body.heldBytes;
          body.account.releaseAllBytes();
          if (complete.future().failed()) {
            body.chunks.clear();
          }
        });
  }

  private void appendChunk(Body body, Buffer chunk, Promise<Body> complete) {
    if (complete.future().isComplete()) {
      return;
    }
    boolean merges =
        !body.chunks.isEmpty()
            && body.chunks.getLast().length() + chunk.length() <= MAX_MERGED_CHUNK_BYTES;
    int cost = chunk.length() + (merges ? 0 : CHUNK_OVERHEAD_BYTES);
    body.length += chunk.length();
    if (body.length > MAX_BODY_BYTES) {
      complete.fail(createTooLarge("body"));
    } else if (heldBytes + cost
        > (body.length > SMALL_BODY_BYTES ? LARGE_BUDGET_BYTES : TOTAL_BUDGET_BYTES)) {
      complete.fail(createOverloaded());
    } else {
      try {
        body.reserveBytes(cost);
      } catch (HttpProblem problem) {
        complete.fail(problem);
        return;
      }
      heldBytes += cost;
      body.heldBytes += cost;
      if (merges) {
        Buffer last = body.chunks.removeLast();
        body.chunks.add(
            Buffer.buffer(last.length() + chunk.length()).appendBuffer(last).appendBuffer(chunk));
      } else {
        body.chunks.add(chunk);
      }
    }
  }

  private static HttpProblem createOverloaded() {
    return new HttpProblem(
        503, "overloaded", "the node holds too many request bodies; nothing of this one was saved");
  }

  private static HttpProblem createTooLarge(String subject) {
    return new HttpProblem(
        413,
        "body_too_large",
        "the "
            + subject
            + " has more than "
            + MAX_BODY_BYTES
            + " bytes (16 MiB); split it, or use 'tieline ingest'");
  }
}
