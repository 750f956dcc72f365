package io.tieline.store.file;

import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.SegmentName;

/** Serves the chunks of any segment file that the node has, whether or not it has a replica. */
public final class SegmentServer {
  /**
   * The request is a file name, an offset and a maximum length. The reply is the raw bytes; empty
   * without the file.
   */
  public static final String READ_METHOD = "history.read";

  /** The request is the name of a file whose copy had a wrong checksum. */
  public static final String VERIFY_METHOD = "history.verify";

  public static final int MAX_CHUNK_BYTES = 1 << 20;

  private SegmentServer() {}

  public static void registerMethods(
      ControlServer server, SegmentFiles files, SegmentScrubber scrubber) {
    server.register(
        READ_METHOD,
        Role.ADMIN,
        (request, reply) ->
            files.readChunk(
                readName(request),
                request.readVarInt(),
                Math.min(request.readVarInt(), MAX_CHUNK_BYTES),
                chunk -> reply.onSuccess(new WireReader(chunk))));
    server.register(
        VERIFY_METHOD,
        Role.ADMIN,
        (request, reply) -> {
          scrubber.addSuspect(readName(request));
          reply.onSuccess(new WireWriter(0));
        });
  }

  private static SegmentName readName(WireReader request) {
    String fileName = request.readString();
    SegmentName name = SegmentName.parse(fileName);
    if (name == null) {
      throw new MalformedDataException("'" + fileName + "' is not the name of a segment file");
    }
    return name;
  }
}
