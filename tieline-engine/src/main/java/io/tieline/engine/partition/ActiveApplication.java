package io.tieline.engine.partition;

import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The application version and settings that a partition's log names, which a new partition
 * inherits.
 */
public record ActiveApplication(String version, ClusterSettings settings) {
  /** Request: a partition id. Any replica that has a definition answers. */
  public static final String METHOD = "partition.active-application";

  public static ActiveApplication read(WireReader input) {
    return new ActiveApplication(input.readString(), MapCodec.readSettings(input));
  }

  WireWriter write(WireWriter output) {
    return MapCodec.writeSettings(output.writeString(version), settings);
  }
}
