package io.tieline.testkit.bench.kafka;

import io.tieline.api.ActorAddress;
import io.tieline.client.Subscription;
import io.tieline.client.TielineClient;
import io.tieline.client.View;
import io.tieline.devtools.load.SequenceMode;
import io.tieline.devtools.process.FileTrees;
import io.tieline.devtools.process.Polling;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.LocalTestbed;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Steady traffic through Kafka sources. After the window they are killed, stay down for as long
 * again, and restart behind that backlog.
 */
public final class KafkaScenario implements Scenario {
  private static final double READINGS_PER_SECOND_PER_PRODUCER = 300_000;
  private static final Duration READ_INTERVAL = Duration.ofMillis(20);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(180);

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    String classPath = KafkaBroker.getClassPath();
    BenchOptions.Local target = options.requireLocal("kafka");
    if (target.tls()) {
      throw new IllegalArgumentException("the scenario kafka does not take --tls");
    }
    Topology topology = TopologyGenerator.generate(options.shape());
    try (LocalTestbed testbed = LocalTestbed.start(options, target, topology);
        TielineClient client = testbed.createAccess().connect(topology.listSites().getFirst())) {
      Path directory =
          Files.createDirectories(testbed.getCluster().getDirectory().resolve("kafka"));
      List<ReadingProducer> producers = new ArrayList<>();
      try (KafkaBroker broker = new KafkaBroker(classPath, directory)) {
        List<Subscription> regions =
            topology.listRegionIds().stream()
                .map(id ->
                    client.subscribe(new ActorAddress(GridTypes.REGION, id), subscription -> {}))
                .toList();
        Report report =
            new Run(options, topology, testbed, broker, directory, regions, producers).measure();
        testbed.completeReport(report);
        return report;
      } finally {
        producers.forEach(ReadingProducer::close);
        FileTrees.deleteTree(directory.resolve("data"));
      }
    }
  }

  private record Run(
      BenchOptions options,
      Topology topology,
      LocalTestbed testbed,
      KafkaBroker broker,
      Path directory,
      List<Subscription> regions,
      List<ReadingProducer> producers) {
    Report measure() throws IOException, InterruptedException {
      for (String site : topology.listSites()) {
        broker.createTopic(site);
      }
      Report report = new Report();
      try (SourceProcesses sources = startSources()) {
        topology.listSites().forEach(this::startProducers);
        options.progress().accept("warming up for " + options.warmUp().toSeconds() + " s");
        Thread.sleep(options.warmUp());
        measureWindow(sources, report);
      }
      options
          .progress()
          .accept("the sources are down for " + options.duration().toSeconds() + " s");
      Thread.sleep(options.duration());
      Map<TopicPartition, Long> backlogEnds = broker.readEndOffsets(topology.listSites());
      long startNs = System.nanoTime();
      try (SourceProcesses sources = startSources()) {
        measureRestart(startNs, backlogEnds, report);
        report.putNumber("restart_source_cpu_s", sources.sumCpuSeconds());
        return report.addErrors(checkRegions());
      }
    }

    private SourceProcesses startSources() throws IOException {
      return new SourceProcesses(
          testbed.getCluster(), topology.listSites(), broker.address, directory);
    }

    private void startProducers(String site) {
      List<Transformer> transformers =
          topology.transformers().stream().filter(other -> other.site().equals(site)).toList();
      double siteRate = options.readingsPerSecond() / topology.listSites().size();
      int count = 2 * (int) Math.ceil(siteRate / READINGS_PER_SECOND_PER_PRODUCER / 2);
      for (int index = 0; index < count; index++) {
        producers.add(
            new ReadingProducer(
                broker.address,
                site,
                IntStream.iterate(index, next -> next < transformers.size(), next -> next + count)
                    .mapToObj(transformers::get)
                    .toList(),
                options.readingsPerSecond() / topology.countMeters(),
                options.sequenceMode() == SequenceMode.MIXED
                    ? index % 2 == 0
                    : options.sequenceMode() == SequenceMode.COUNTER));
      }
    }

    private void measureWindow(SourceProcesses sources, Report report) throws InterruptedException {
      options.progress().accept("measuring for " + options.duration().toSeconds() + " s");
      long startNs = System.nanoTime();
      long startCount = countSavedReadings();
      double startCpuSeconds = sources.sumCpuSeconds();
      long staleReadCount = 0;
      while (System.nanoTime() - startNs < options.duration().toNanos()) {
        staleReadCount +=
            regions.size() - countRegions(ViewStatus.FRESH) - countRegions(ViewStatus.DEGRADED);
        Thread.sleep(READ_INTERVAL);
      }
      double seconds = (System.nanoTime() - startNs) / 1e9;
      double cpuSeconds = sources.sumCpuSeconds() - startCpuSeconds;
      long savedCount = countSavedReadings() - startCount;
      report
          .putNumber("readings_per_s", savedCount / seconds)
          .putNumber("source_cpu_cores", cpuSeconds / seconds)
          .putNumber("source_readings_per_cpu_s", savedCount / cpuSeconds)
          .putNumber("stale_read_count", staleReadCount);
    }

    private void measureRestart(long startNs, Map<TopicPartition, Long> backlogEnds, Report report)
        throws IOException, InterruptedException {
      long backlogCount = broker.countUncommittedRecords(SourceProcesses.GROUP, backlogEnds);
      options.progress().accept("restarting behind " + backlogCount + " records");
      double firstFreshSeconds = Double.POSITIVE_INFINITY;
      double lastUnfreshSeconds = 0;
      double backlogSeconds = Double.POSITIVE_INFINITY;
      double seconds = 0;
      while (seconds < RECOVERY_TIMEOUT.toSeconds()
          && (seconds < backlogSeconds || seconds < lastUnfreshSeconds + 1)) {
        Thread.sleep(READ_INTERVAL);
        seconds = (System.nanoTime() - startNs) / 1e9;
        if (countRegions(ViewStatus.FRESH) == regions.size()) {
          firstFreshSeconds = Math.min(firstFreshSeconds, seconds);
        } else {
          lastUnfreshSeconds = seconds;
        }
        if (broker.countUncommittedRecords(SourceProcesses.GROUP, backlogEnds) == 0) {
          backlogSeconds = Math.min(backlogSeconds, seconds);
        }
      }
      report
          .putNumber("restart_first_fresh_s", firstFreshSeconds)
          .putNumber("restart_fresh_s", lastUnfreshSeconds)
          .putNumber("backlog_reading_count", backlogCount)
          .putNumber("backlog_readings_per_s", backlogCount / backlogSeconds);
    }

    private long countRegions(ViewStatus status) {
      return regions.stream()
          .map(Subscription::getView)
          .filter(view -> view != null && view.getStatus() == status)
          .count();
    }

    private long countSavedReadings() {
      return regions.stream().mapToLong(region -> getField(region, "reading_count")).sum();
    }

    private static long getField(Subscription region, String name) {
      View view = region.getView();
      return view == null ? 0 : view.getField(name);
    }

    private List<String> checkRegions() throws InterruptedException {
      Map<String, ReadingProducer.Totals> totals = new HashMap<>();
      for (ReadingProducer producer : producers) {
        producer.finishSending(totals);
      }
      Polling.waitUntil(() -> listMismatches(totals).isEmpty(), Duration.ofSeconds(60));
      return listMismatches(totals);
    }

    private List<String> listMismatches(Map<String, ReadingProducer.Totals> totals) {
      List<String> mismatches = new ArrayList<>();
      for (Subscription region : regions) {
        ReadingProducer.Totals expected =
            totals.getOrDefault(region.getAddress().id(), new ReadingProducer.Totals());
        List<Long> actual = List.of(getField(region, "reading_count"), getField(region, "power_w"));
        if (!actual.equals(List.of(expected.readingCount, expected.powerW))) {
          mismatches.add(
              "%s has the reading_count and power_w %s, expected [%d, %d]"
                  .formatted(region.getAddress(), actual, expected.readingCount, expected.powerW));
        }
      }
      return mismatches;
    }
  }
}
