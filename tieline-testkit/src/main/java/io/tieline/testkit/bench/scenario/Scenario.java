package io.tieline.testkit.bench.scenario;

import io.tieline.formats.EventFormat;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.kafka.KafkaScenario;
import io.tieline.testkit.bench.storm.StormOptions;
import io.tieline.testkit.bench.storm.StormScenario;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** One benchmark, from starting its cluster to checking its views. */
public interface Scenario {
  Report run(BenchOptions options) throws IOException, InterruptedException;

  default int getDefaultNodesPerSite() {
    return 3;
  }

  default int getDefaultSeconds() {
    return 30;
  }

  /** Returns every scenario by its name on the command line. */
  static SortedMap<String, Scenario> listScenarios() {
    SortedMap<String, Scenario> scenarios = new TreeMap<>();
    scenarios.put("steady", new SteadyScenario(false));
    scenarios.put("all-transformers", new AllTransformersScenario());
    scenarios.put("burst", new SteadyScenario(true));
    scenarios.put("capacity", new CapacityScenario());
    scenarios.put("crash", new CrashScenario());
    scenarios.put("faults", new FaultScenario(List.of()));
    scenarios.put("fan-in", new FanInScenario());
    scenarios.put("partition", new PartitionScenario());
    scenarios.put("site-loss", new SiteLossScenario());
    scenarios.put("slow-subscriber", new SlowSubscriberScenario());
    scenarios.put("startup", new StartupScenario());
    scenarios.put("backfill", new BackfillScenario(false));
    scenarios.put("flood", new BackfillScenario(true));
    scenarios.put("replay", new ReplayScenario());
    scenarios.put("paging", ReadScenario.PAGING);
    scenarios.put("queries", ReadScenario.QUERIES);
    scenarios.put("history", ReadScenario.HISTORY);
    scenarios.put("overload", new OverloadScenario());
    scenarios.put("catch-up", new CatchUpScenario());
    scenarios.put("rules", new RulesScenario());
    scenarios.put("storm", new StormScenario(StormOptions.DEFAULT));
    scenarios.put("kafka", new KafkaScenario());
    scenarios.put("topology", new TopologyScenario());
    scenarios.put("websocket", new WebSocketScenario());
    scenarios.put("http", new HttpScenario(EventFormat.CSV));
    scenarios.put("http-json", new HttpScenario(EventFormat.JSON));
    scenarios.put("http-json-lines", new HttpScenario(EventFormat.JSON_LINES));
    return scenarios;
  }
}
