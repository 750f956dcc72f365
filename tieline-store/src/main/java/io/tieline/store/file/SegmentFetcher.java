package io.tieline.store.file;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.SegmentName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Copies segment files from other nodes. Several urgent downloads run at once and at full speed;
 * the others run one at a time at a limited rate. Each caller bounds the number of its own
 * requests.
 */
public final class SegmentFetcher {
  private static final int MAX_URGENT_COUNT = 8;
  private static final int CHUNK_BYTES = 256 << 10;
  private static final long PACED_BYTES_PER_SECOND = 32 << 20;
  private static final long TIMEOUT_NS = 2_000_000_000L;

  /**
   * The outcome of a request.
   *
   * @param lackingEndpoints the nodes that answered that they have no intact copy
   */
  public record Result(boolean fetched, List<Endpoint> lackingEndpoints) {}

  private final EventLoop loop;
  private final ControlClient client;
  private final SegmentFiles files;
  private final Timer startTimer;
  private final Map<SegmentName, Download> downloads = new LinkedHashMap<>();
  private long fetchedBytes;

  public SegmentFetcher(EventLoop loop, ControlClient client, SegmentFiles files) {
    this.loop = loop;
    this.client = client;
    this.files = files;
    startTimer = loop.createTimer(this::startDownloads);
  }

  public long getFetchedBytes() {
    return fetchedBytes;
  }

  /**
   * Tries each of {@code sources} in order, unless the node has the file. Requests for one file
   * share a download. {@code callback} runs later.
   */
  public void fetchSegment(
      Segment segment,
      Supplier<List<Endpoint>> sources,
      boolean urgent,
      Consumer<Result> callback) {
    Download download =
        downloads.computeIfAbsent(segment.getName(), name -> new Download(segment, sources));
    download.urgent |= urgent;
    download.callbacks.add(callback);
    startTimer.scheduleBy(loop.getNowNs());
  }

  private void startDownloads() {
    for (boolean urgent : new boolean[] {true, false}) {
      List<Download> queue =
          downloads.values().stream().filter(download -> download.urgent == urgent).toList();
      long runningCount = queue.stream().filter(download -> download.started).count();
      for (Download download : queue) {
        if (!download.started && runningCount++ < (urgent ? MAX_URGENT_COUNT : 1)) {
          download.start();
        }
      }
    }
  }

  private final class Download {
    final List<Consumer<Result>> callbacks = new ArrayList<>();
    boolean urgent;
    boolean started;

    private final Segment segment;
    private final Supplier<List<Endpoint>> sources;
    private final ArrayDeque<Endpoint> untriedEndpoints = new ArrayDeque<>();
    private final List<Endpoint> lackingEndpoints = new ArrayList<>();
    private final String temporaryName = files.createTemporaryName();

    /** All copies are equal, so the next source continues here. */
    private int position;

    private int failurePosition;

    Download(Segment segment, Supplier<List<Endpoint>> sources) {
      this.segment = segment;
      this.sources = sources;
    }

    void start() {
      started = true;
      untriedEndpoints.addAll(sources.get());
      tryNextSource();
    }

    private void tryNextSource() {
      boolean fetched = files.hasFile(segment);
      if (!fetched && !untriedEndpoints.isEmpty()) {
        requestChunk(untriedEndpoints.remove());
        return;
      }
      if (position > 0) {
        files.discardFile(temporaryName);
      }
      downloads.remove(segment.getName());
      startTimer.scheduleBy(loop.getNowNs());
      callbacks.forEach(callback -> callback.accept(new Result(fetched, lackingEndpoints)));
    }

    private void requestChunk(Endpoint source) {
      int length =
          Math.min(segment.byteCount() - position, loop.varyConstant(CHUNK_BYTES, 200, 2_000));
      WireWriter request =
          new WireWriter()
              .writeString(segment.getFileName())
              .writeVarLong(position)
              .writeVarLong(length);
      client.call(
          source,
          SegmentServer.READ_METHOD,
          request,
          TIMEOUT_NS,
          ControlCallback.of(
              reply -> writeChunk(source, reply.readRaw(reply.getRemaining())),
              failure -> handleFailure(source)));
    }

    /** A source that has delivered a chunk since the last failure gets another attempt. */
    private void handleFailure(Endpoint source) {
      if (position > failurePosition) {
        failurePosition = position;
        untriedEndpoints.add(source);
      }
      tryNextSource();
    }

    private void writeChunk(Endpoint source, byte[] chunk) {
      if (chunk.length == 0) {
        lackingEndpoints.add(source);
        tryNextSource();
        return;
      }
      fetchedBytes += chunk.length;
      long nextRequestNs =
          loop.getNowNs() + (urgent ? 0 : chunk.length * 1_000_000_000L / PACED_BYTES_PER_SECOND);
      files.writeChunk(
          temporaryName,
          position,
          chunk,
          () -> {
            position += chunk.length;
            if (position < segment.byteCount()) {
              loop.createTimer(() -> requestChunk(source)).scheduleBy(nextRequestNs);
            } else {
              installFile(source);
            }
          });
    }

    private void installFile(Endpoint source) {
      position = 0;
      files.installFile(
          temporaryName,
          segment,
          intact -> {
            if (!intact) {
              client.call(
                  source,
                  SegmentServer.VERIFY_METHOD,
                  new WireWriter().writeString(segment.getFileName()),
                  TIMEOUT_NS,
                  ControlCallback.of(reply -> {}, failure -> {}));
            }
            tryNextSource();
          });
    }
  }
}
