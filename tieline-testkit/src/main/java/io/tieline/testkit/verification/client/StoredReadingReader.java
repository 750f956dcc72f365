package io.tieline.testkit.verification.client;

import io.tieline.api.ActorSchema;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;

/**
 * Reads meters' stored readings back after the load has ended, each page through a random node.
 * They must be exactly the acknowledged ones, each once and as it was sent.
 */
record StoredReadingReader(Recorder recorder, NodeAccess nodes, Duration timeout) {
  private static final int MAX_METER_COUNT = 2_000;
  private static final int THREAD_COUNT = 24;
  private static final long RETRY_DELAY_MS = 20;

  /** Checks every meter, or a random sample of {@link #MAX_METER_COUNT}. */
  void checkMeters(SplittableRandom random) {
    List<Meter> meters = new ArrayList<>(recorder.getWorkload().getMeters());
    Collections.shuffle(meters, random);
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (Meter meter : meters.subList(0, Math.min(meters.size(), MAX_METER_COUNT))) {
        SplittableRandom meterRandom = random.split();
        executor.execute(() -> {
          try {
            checkReadings(meter, fetchReadings(meter, meterRandom, deadlineNs));
          } catch (IOException | InterruptedException | RuntimeException exception) {
            recorder.recordViolation(
                Check.NO_RECOVERY,
                "the readings of " + meter.id() + " cannot be read: " + exception);
          }
        });
      }
    }
  }

  private List<JsonNode> fetchReadings(Meter meter, SplittableRandom random, long deadlineNs)
      throws IOException, InterruptedException {
    String path =
        "/v1/readings/meter/"
            + URLEncoder.encode(meter.id(), StandardCharsets.UTF_8).replace("+", "%20")
            + "?limit="
            + random.nextInt(50, 2_000)
            + "&cursor=";
    List<JsonNode> readings = new ArrayList<>();
    for (String cursor = ""; ; ) {
      try {
        JsonNode page =
            fetchPage(nodes.nodes().get(random.nextInt(nodes.nodes().size())), path + cursor);
        readings.addAll(page.required("readings").values());
        if (!page.hasNonNull("next_cursor")) {
          return readings;
        }
        cursor = page.get("next_cursor").asString();
      } catch (IOException exception) {
        if (System.nanoTime() > deadlineNs) {
          throw exception;
        }
        Thread.sleep(RETRY_DELAY_MS);
      }
    }
  }

  private JsonNode fetchPage(NodeInfo node, String path) throws IOException, InterruptedException {
    HttpResponse<String> response =
        nodes
            .http()
            .send(nodes.createRequest(node, path).build(), HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(node.name() + path + ": " + response.body());
    }
    return JsonFiles.MAPPER.readTree(response.body());
  }

  private static ReadingFields parseReading(JsonNode stored) {
    ToLongFunction<String> values = name -> stored.path(name).asLong(ActorSchema.NULL);
    return new ReadingFields(
        stored.required("meter_id").asString(),
        stored.required("generation").asInt(),
        values.applyAsLong("sequence"),
        values.applyAsLong("timestamp_ms"),
        values.applyAsLong("measured_ms"),
        values.applyAsLong("power_w"),
        values.applyAsLong("voltage_mv"),
        values.applyAsLong("energy_wh"));
  }

  private void checkReadings(Meter meter, List<JsonNode> readings) {
    BitSet sequences = new BitSet();
    for (JsonNode stored : readings) {
      int sequence = ReadingFields.decodeSequence(meter, stored);
      ReadingFields expected = ReadingFields.create(recorder, new Gateway.Reading(meter, sequence));
      if (!parseReading(stored).equals(expected)) {
        recorder.recordViolation(Check.WRONG_ROW, stored + " is stored, expected " + expected);
      } else if (sequences.get(sequence) || !recorder.isAcknowledged(meter, sequence)) {
        recorder.recordViolation(
            Check.EXTRA_READING, stored + " is stored twice, or was never acknowledged");
      }
      sequences.set(sequence);
    }
    long acknowledgedCount =
        recorder.findAcknowledgedProgress(meter, History.NEVER - 1).readingCount();
    if (sequences.cardinality() < acknowledgedCount) {
      recorder.recordViolation(
          Check.MISSING_READING,
          "%s has %d acknowledged readings, but only the stored ones %.500s"
              .formatted(meter.id(), acknowledgedCount, sequences));
    }
  }
}
