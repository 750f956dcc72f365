package io.tieline.cli.bench;

import io.tieline.cli.PositiveIntegerConverter;
import io.tieline.devtools.load.GatewayOptions;
import io.tieline.devtools.load.SequenceMode;
import io.tieline.devtools.load.Shard;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options that {@code load} and {@code bench} share. */
final class TrafficOptions {
  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Readings per second over the whole grid (default: each meter every 2 s).")
  private @Nullable Double rate;

  @Option(
      names = "--gateways-per-site",
      paramLabel = "N",
      description = "Gateways per site and shard, each with its own client (default: by rate).")
  private int gatewaysPerSite;

  @Option(
      names = "--feeds-per-gateway",
      paramLabel = "N",
      converter = PositiveIntegerConverter.class,
      description =
          "Feeds in each gateway's Java client; neighbouring meters use different ones (default: 1).")
  private int feedsPerGateway = 1;

  @Option(
      names = "--gateway-lifetime-seconds",
      paramLabel = "N",
      converter = PositiveIntegerConverter.class,
      description = "Replace each gateway's client about this often (default: never).")
  private int gatewayLifetimeSeconds;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      defaultValue = "0/1",
      description =
          "Send only part I of N, counted from 0. N is a multiple of the sites; run part I in site I modulo their number.")
  private String shard;

  @Option(
      names = "--sequences",
      paramLabel = "counter|timestamp|mixed",
      defaultValue = "counter",
      description =
          "With timestamp, readings have no sequence, their timestamps have jitter, and some are skipped. With mixed, about half of the gateways do that (default: counter).")
  private SequenceMode sequenceMode;

  /** Refuses the options that {@code scenario}, which defines its own traffic, would ignore. */
  void requireDefaultTraffic(CommandSpec command, String scenario) {
    for (String name :
        List.of(
            "--rate",
            "--gateways-per-site",
            "--feeds-per-gateway",
            "--gateway-lifetime-seconds",
            "--sequences")) {
      if (command.commandLine().getParseResult().hasMatchedOption(name)
          && !(name.equals("--sequences") && sequenceMode == SequenceMode.MIXED)) {
        throw new IllegalArgumentException(
            scenario + " defines its traffic, so it cannot take " + name);
      }
    }
  }

  SequenceMode getSequenceMode() {
    return sequenceMode;
  }

  double getRate(long meterCount) {
    return rate == null ? Math.max(1, meterCount / 2.0) : rate;
  }

  /** Returns 0 for the default. */
  int getGatewaysPerSite() {
    return gatewaysPerSite;
  }

  GatewayOptions getGatewayOptions() {
    return new GatewayOptions(feedsPerGateway, gatewayLifetimeSeconds);
  }

  Shard getShard() {
    return Shard.parse(shard);
  }
}
