package io.tieline.store.file;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;

/** Stores the segments that a restore uploads. */
public final class SegmentReceiver {
  /**
   * The request is a random upload id, a {@link Segment}, an offset and bytes. Chunks come in
   * order, and the reply to the last one follows once the file is verified and durable.
   */
  public static final String UPLOAD_METHOD = "history.upload";

  private static final long IDLE_TIMEOUT_NS = 60_000_000_000L;

  private record Upload(String temporaryName, int length, long expiryNs) {}

  private final EventLoop loop;
  private final SegmentFiles files;
  private final Timer timer;
  private final Map<Long, Upload> uploadsById = new TreeMap<>();

  public SegmentReceiver(EventLoop loop, SegmentFiles files) {
    this.loop = loop;
    this.files = files;
    timer = loop.createTimer(this::discardIdleUploads);
  }

  public void handleUpload(WireReader request, ControlCallback reply) {
    long uploadId = request.readLong();
    Segment segment = Segment.read(request);
    int offset = request.readVarInt();
    byte[] chunk = request.readBytes();
    Upload upload = uploadsById.get(uploadId);
    if (offset != (upload == null ? 0 : upload.length())
        || chunk.length > segment.byteCount() - offset) {
      reply.onFailure(
          "the "
              + chunk.length
              + " bytes at offset "
              + offset
              + " do not continue the upload of "
              + segment.getFileName());
      return;
    }
    String temporaryName = upload == null ? files.createTemporaryName() : upload.temporaryName();
    if (offset + chunk.length < segment.byteCount()) {
      uploadsById.put(
          uploadId,
          new Upload(temporaryName, offset + chunk.length, loop.getNowNs() + IDLE_TIMEOUT_NS));
      timer.scheduleBy(loop.getNowNs() + IDLE_TIMEOUT_NS);
      files.writeChunk(temporaryName, offset, chunk, () -> reply.onSuccess(new WireWriter(0)));
      return;
    }
    uploadsById.remove(uploadId);
    files.writeChunk(
        temporaryName,
        offset,
        chunk,
        () ->
            files.installFile(
                temporaryName,
                segment,
                intact -> {
                  if (intact) {
                    // The replica's catalog retains the file, and a pin would exempt it from the
                    // node's limit.
                    files.getInventory().unpinFile(segment.getName());
                    reply.onSuccess(new WireWriter(0));
                  } else {
                    reply.onFailure(
                        "the uploaded file "
                            + segment.getFileName()
                            + " does not match its checksum");
                  }
                }));
  }

  private void discardIdleUploads() {
    for (Iterator<Upload> uploads = uploadsById.values().iterator(); uploads.hasNext(); ) {
      Upload upload = uploads.next();
      if (upload.expiryNs() <= loop.getNowNs()) {
        uploads.remove();
        files.discardFile(upload.temporaryName());
      } else {
        timer.scheduleBy(upload.expiryNs());
      }
    }
  }
}
